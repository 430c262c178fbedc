//! Each kind of finding, and what the operator should do about it.

macro_rules! kinds {
    ($($kind:ident $name:literal $remedy:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Kind {
            $($kind,)*
        }

        impl Kind {
            /// What scripts and alerts know it by.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$kind => $name,)*
                }
            }

            pub fn remedy(self) -> &'static str {
                match self {
                    $(Self::$kind => $remedy,)*
                }
            }
        }
    };
}

kinds! {
    AtRisk "at_risk" "Bring the swarm's silent members back, and stop no others.",
    Awaited "awaited" "Start the nodes that it names, or declare them lost.",
    AwaitsLocks "awaits_locks" "Start each directory node and swarm that is down, or declare it lost.",
    Away "away" "Start the node, or check its host's power and network. It is replaced if it stays away.",
    ClaimedLoss "claimed_loss" "If every node was restored from a backup, run `swarmpost network new-history --yes`. Otherwise do nothing.",
    Clock "clock" "Set the host's clock. Mail is not affected.",
    Clone "clone" "Stop the process that is not at the admitted address.",
    CrowdedSite "crowded_site" "Wait while shards move. If none does, add storage hosts in the smaller sites.",
    CutOff "cut_off" "Open the storage nodes' ports to the middles.",
    Damaged "damaged" "Start any member that is off. If none has the entry, run `swarmpost network accept-loss`.",
    Directory "directory" "Start the silent directory nodes, or replace them.",
    Disk "disk" "Give the host more space, or add storage hosts.",
    DiskFailing "disk_failing" "Mend or replace the disk. If that will take long, run `swarmpost node declare-lost`.",
    EarlierKey "earlier_key" "Run `swarmpost network new-history`.",
    Evicted "evicted" "Add hosts to take their place.",
    FewCopies "few_copies" "If no shards are moving, add storage hosts.",
    FewRelays "few_relays" "Add a host with that duty, so that no two failures can stop all mail.",
    FewShards "few_shards" "Give the storage nodes larger disks, and add no more nodes.",
    Founding "founding" "Start or add the nodes that it waits for.",
    GuardsUnreached "guards_unreached" "Open the guards' ports to workers and to this machine, by UDP and TCP. If an address is wrong, correct the inventory and apply it.",
    Hot "hot" "Nothing. The network moves other shards away.",
    Leaderless "leaderless" "Start the silent directory nodes, and open their ports to each other and to this machine.",
    LocksOwed "locks_owed" "Run `swarmpost network status` again.",
    Lost "lost" "Start the node if its disk survives. Otherwise retire it.",
    Moving "moving" "Nothing. A move does not stop mail.",
    NotReady "not_ready" "If it lasts, read the node's log on its host.",
    OneRelay "one_relay" "Add a host with that duty. One failure would stop all mail.",
    Overloaded "overloaded" "Add nodes. If the load is not your workers' own, rotate the pass.",
    ProvenLoss "proven_loss" "If every node was restored from a backup, run `swarmpost network new-history`.",
    Relays "relays" "Start the relays that are down and open their ports, or add hosts with that duty.",
    Releases "releases" "Finish the upgrade with `swarmpost fleet apply`.",
    Restored "restored" "Run `swarmpost network new-history`.",
    Retiring "retiring" "Keep the node running until it has left.",
    SelfDoubt "self_doubt" "Check the directory's links. If the nodes are really gone, declare them lost.",
    SharedHost "shared_host" "If no shards are moving, add storage hosts.",
    Silent "silent" "Run `swarmpost check`. If it passes, mend these hosts' links to the directory. Otherwise start their nodes.",
    SiteDown "site_down" "Check that site's power and links. If it is gone for good, run `swarmpost node declare-lost --site`.",
    SiteLosesMail "site_loses_mail" "Add storage hosts in other sites, and have three sites at least.",
    SiteNeeded "site_needed" "Bring back the nodes that are away, and stop nothing in these sites meanwhile.",
    SiteStopsDirectory "site_stops_directory" "Add directory nodes in other sites.",
    SiteStopsMail "site_stops_mail" "Start any member that is down, or add storage hosts in other sites.",
    SiteStopsRelays "site_stops_relays" "Start or add relays with that duty in another site.",
    SitesUnknown "sites_unknown" "List each host under its site in the inventory, or run `swarmpost node set-site`.",
    SlowSite "slow_site" "Check that site's links.",
    Spare "spare" "If it lasts, add storage hosts in the other sites, so that a new swarm can form.",
    Stuck "stuck" "Deal with the reason that is given, or retire the node.",
    TwoSites "two_sites" "Add storage hosts in a third site.",
    UdpBuffers "udp_buffers" "Raise the two kernel settings on the host, and restart its relays.",
    Unconfirmed "unconfirmed" "Check the links of the members that are away. `swarmpost swarm show` names the shards.",
    Undiallable "undiallable" "Open the node's port. If its address has changed, correct the inventory and apply it.",
    Unreplaced "unreplaced" "If no shards are moving, add storage hosts.",
    Unsigned "unsigned" "Start or restart these nodes. One that refuses to sign says why in its log.",
    Waiting "waiting" "Start the missing members on the disks that they have, and wipe none. If they are gone, declare them lost.",
}
