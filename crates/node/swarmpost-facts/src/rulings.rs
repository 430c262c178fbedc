//! What a set of facts comes to, and what that does to a network.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{NodeId, PublicKey, ShardId, WallTime};
use swarmpost_map::{About, Contact, Departure, Host, Network, NodeCard, NodeRecord, PassRecord, Roster};

use crate::settings::{self, Claim};
use crate::sites::Sites;
use crate::{CardId, Decision, Facts, HostUse, KeyStart, Listing, Name, Setting};

/// The evictions, passes, settings and operator's key that follow from some [`Facts`].
#[derive(Clone, Debug, Default)]
pub struct Rulings {
    pub(crate) evicted: BTreeSet<KeyStart>,
    evicted_as: BTreeMap<KeyStart, Vec<Name>>,
    pub(crate) retired: BTreeSet<KeyStart>,
    /// For each key, oldest first.
    pub(crate) listings: BTreeMap<KeyStart, Vec<Listing>>,
    /// For each name in lower case, oldest first.
    pub(crate) hosts: BTreeMap<String, Vec<HostUse>>,
    pub(crate) sites: Sites,
    /// By rising number.
    started: Vec<PassRecord>,
    /// Their numbers, by their digests.
    revoked: BTreeMap<[u8; 32], u32>,
    passes_seen: Vec<Vec<PassRecord>>,
    claims: Vec<Claim>,
    successors: BTreeMap<PublicKey, PublicKey>,
    seats: Vec<Contact>,
    admitted: BTreeSet<CardId>,
    retiring: BTreeSet<KeyStart>,
    given_up: BTreeSet<(u64, (ShardId, u64))>,
}

impl Rulings {
    pub(crate) fn of(facts: &Facts) -> Self {
        let mut all = Self::default();
        for (fact, decision) in facts.iter().filter_map(|fact| Some((fact, fact.decision()?))) {
            match decision {
                Decision::Evict(key) => _ = all.evicted.insert(key),
                Decision::EvictRetired(name, keys) => {
                    keys.into_iter().for_each(|key| all.evicted_as.entry(key).or_default().push(name.clone()))
                }
                Decision::StartPass(pass) => all.started.push(pass),
                Decision::RevokePass(pass) => _ = all.revoked.insert(pass.digest, pass.epoch),
                Decision::Set { .. } | Decision::SawSetting(..) => all.claims.extend(Claim::of(fact)),
                // No chain of keys may come back to its start.
                Decision::Succeed(earlier) if all.line_from(fact.signer).any(|key| key == earlier) => {}
                Decision::Succeed(earlier) => _ = all.successors.insert(earlier, fact.signer),
                Decision::Appoint(_) => {}
                Decision::Seat(contact) => all.seats.push(contact),
                Decision::Admit(cards) => all.admitted.extend(cards),
                Decision::Retire(keys) => all.retiring.extend(keys),
                Decision::GiveUp { last_restore, histories } => {
                    all.given_up.extend(histories.into_iter().map(|history| (last_restore, history)))
                }
                Decision::SawNode(listing) => all.listings.entry(listing.key).or_default().push(listing),
                Decision::SetSite { site, hosts } => all
                    .sites
                    .decided
                    .extend(hosts.iter().map(|host| (host.to_ascii_lowercase(), (fact.at, site.clone())))),
                Decision::SawSite { site, host } => _ = all.sites.seen.insert(host, site),
                Decision::SawRetired(key) => _ = all.retired.insert(key),
                Decision::SawHost(host) => {
                    all.hosts.entry(host.name.to_ascii_lowercase()).or_default().push(host)
                }
                Decision::SawPasses(passes) => {
                    all.started.extend(&passes);
                    all.passes_seen.push(passes);
                }
            }
        }
        all.started.sort_by_key(|pass| pass.epoch);
        all
    }

    /// Brings a network into line, but takes no node off its roster: see [`Rulings::to_evict`]. It lifts no bar and no revocation.
    ///
    /// Nor does it shorten the retention: a backup may have been restored just to get back the mail that doing so deleted.
    pub fn apply(&self, about: &mut About, roster: &mut Roster) {
        let retention = roster.policy.retention;
        about.operator = about.operator.map(|key| self.heir_of(key));
        self.bar_keys(roster);
        self.bind_hosts(roster);
        self.sites.apply(roster);
        roster.passes = self.passes_after(&roster.passes);
        for kind in Setting::all(about, roster) {
            if let Some(claim) = settings::winner(self.claims_about(&kind)) {
                // The directory refused any value that cannot work when it was decided.
                claim.setting.apply(about, roster).ok();
            }
        }
        roster.policy.retention = retention.max(roster.policy.retention);
    }

    /// Puts in `roster` what [`crate::published_in`] finds.
    pub fn publish(&self, about: &About, roster: &mut Roster) {
        for (row, kind) in (0..).zip(Setting::all(about, roster)) {
            if let Some(claim) = settings::winner(self.claims_about(&kind)) {
                roster.annex.set(settings::PUBLISHED, row, &claim.fact);
            }
        }
    }

    /// The nodes that `roster` lists although they have been evicted.
    pub fn to_evict(&self, roster: &Roster) -> Vec<NodeId> {
        let evicted = roster.nodes.iter().filter(|(node, record)| {
            self.evicts(record.contact.key, **node, &roster.hosts[&record.host].name)
        });
        evicted.map(|(&node, _)| node).collect()
    }

    /// Whether the node that a roster lists with this key, number and host has been evicted.
    pub fn evicts(&self, key: PublicKey, node: NodeId, host: &str) -> bool {
        let mut names = self.evicted_as.get(&key.into()).into_iter().flatten();
        // The roster may be from before its host was renamed.
        let hosts = self.hosts_of(key).chain([host]);
        self.evicted.contains(&key.into())
            || names.any(|name| hosts.clone().any(|host| name.fits(node, host)))
    }

    /// The hosts on which maps have listed `key` since the first, in order.
    pub fn hosts_of(&self, key: PublicKey) -> impl Iterator<Item = &str> + Clone {
        self.listings.get(&key.into()).into_iter().flatten().map(|listing| listing.host.as_str())
    }

    /// Whether the operator has let this node into the directory.
    pub fn seats(&self, contact: Contact) -> bool {
        self.seats.contains(&contact)
    }

    /// Whether the operator has admitted this card.
    pub fn admits(&self, card: &NodeCard) -> bool {
        self.admitted.contains(&card.into())
    }

    /// Whether the operator has let this node retire. The program of 0.5.0 only noted that it was doing so.
    pub fn retires(&self, key: PublicKey) -> bool {
        let last = self.listings.get(&key.into()).and_then(|listings| listings.last());
        self.retiring.contains(&key.into()) || last.is_some_and(|listing| listing.is_retiring)
    }

    /// Whether the operator has accepted the loss of the history that `shard` has in `network`.
    pub fn gives_up(&self, shard: ShardId, network: &Network) -> bool {
        let plan = network.roster.shards.get(shard.0 as usize);
        plan.is_some_and(|plan| {
            self.given_up.contains(&(network.map.about.last_restore(), (shard, plan.history)))
        })
    }

    /// Whether this is the value that counts.
    pub fn chooses(&self, setting: &Setting) -> bool {
        settings::winner(self.claims_about(setting)).is_some_and(|claim| claim.setting == *setting)
    }

    /// Whether guards must never accept `pass`.
    pub fn revokes(&self, pass: &PassRecord) -> bool {
        let lacks = |seen: &Vec<PassRecord>| pass.epoch < newest(seen) && !seen.contains(pass);
        self.revoked.contains_key(&pass.digest) || self.passes_seen.iter().any(lacks)
    }

    /// Whether a pass has had this number.
    pub fn knows_pass(&self, number: u32) -> bool {
        self.started.iter().map(|pass| &pass.epoch).chain(self.revoked.values()).any(|it| *it == number)
    }

    /// The key that administers in the place of `key`, which may be itself.
    pub fn heir_of(&self, key: PublicKey) -> PublicKey {
        self.line_from(key).last().unwrap_or(key)
    }

    /// The retention that was last chosen, if it is shorter than that of `roster`.
    pub fn shorter_retention(&self, roster: &Roster) -> Option<Duration> {
        match settings::winner(self.claims_about(&Setting::Retention(Duration::ZERO)))?.setting {
            Setting::Retention(time) if time < roster.policy.retention => Some(time),
            _ => None,
        }
    }

    /// Each retention that has been decided, and when, the earliest first.
    pub fn retentions(&self) -> Vec<(WallTime, Duration)> {
        let decided = self.claims.iter().filter(|claim| claim.is_decided());
        let mut all = Vec::from_iter(decided.filter_map(|claim| match claim.setting {
            Setting::Retention(time) => Some((claim.fact.at, time)),
            _ => None,
        }));
        all.sort();
        all
    }

    /// The decision that gives `setting` its value, in place of all in hand.
    pub fn set(&self, setting: Setting) -> Decision {
        Decision::Set { replaces: settings::to_replace(self.claims_about(&setting)), setting }
    }

    /// Whether `network` has this value, by a decision that has no rival.
    pub fn has_settled(&self, setting: &Setting, network: &Network) -> bool {
        let standing = Vec::from_iter(settings::standing(self.claims_about(setting)));
        matches!(standing[..], [only] if only.is_decided() && only.setting == *setting)
            && Setting::all(&network.map.about, &network.roster).contains(setting)
    }

    /// The evictions of the nodes of `host` that a restore has made `roster` forget.
    pub fn evict_forgotten(&self, host: &str, roster: &Roster) -> Vec<Decision> {
        let listed = listed_keys(roster);
        let there = self.last_listings().filter(|listing| Host::same_name(&listing.host, host));
        let keys = there.map(|listing| listing.key);
        keys.filter(|key| !listed.contains(key) && !roster.departed.contains_key(&key.0))
            .map(Decision::Evict)
            .collect()
    }

    /// The nodes that came to one of `hosts` from the host where `roster` has them. A restore may have undone a new name.
    pub fn gone_back_from(&self, hosts: &BTreeSet<String>, first: &Roster, roster: &Roster) -> Vec<NodeId> {
        let has_gone_back = |(node, record): &(&NodeId, &NodeRecord)| {
            let founded = first.nodes.get(node).map(|record| first.hosts[&record.host].name.as_str());
            let names = founded.into_iter().chain(self.hosts_of(record.contact.key));
            let mut since = names.skip_while(|name| !Host::same_name(name, &roster.hosts[&record.host].name));
            since.any(|name| hosts.iter().any(|host| Host::same_name(host, name)))
        };
        roster.nodes.iter().filter(has_gone_back).map(|(&node, _)| node).collect()
    }

    /// The eviction of whichever node had this name, and has retired from `network`.
    pub fn evict_retired(&self, name: &Name, network: &Network) -> Option<Decision> {
        if matches!(name, Name::Node(node) if network.roster.nodes.contains_key(node)) {
            return None;
        }
        let retired = network.roster.departed.iter().filter(|(_, how)| **how == Departure::Retired);
        self.evict_among(name, retired.map(|(&key, _)| KeyStart(key)))
    }

    pub(crate) fn evict_among(
        &self,
        name: &Name,
        retired: impl Iterator<Item = KeyStart>,
    ) -> Option<Decision> {
        let may_fit = |key: &KeyStart| {
            self.listings.get(key).is_none_or(|all| all.iter().any(|one| name.fits(one.node, &one.host)))
                && self.evicted_as.get(key).is_none_or(|names| !names.contains(name))
        };
        let keys: Vec<_> = retired.filter(may_fit).collect();
        (!keys.is_empty()).then(|| Decision::EvictRetired(name.clone(), keys))
    }

    pub(crate) fn claims_about(&self, kind: &Setting) -> impl Iterator<Item = &Claim> + Clone {
        self.claims.iter().filter(|claim| claim.setting.is_same_kind(kind))
    }

    /// A pass that is older than the newest of `passes`, and not among them, was revoked, though the fact may be lost.
    pub fn passes_after(&self, passes: &[PassRecord]) -> Vec<PassRecord> {
        let mut passes = passes.to_vec();
        for pass in &self.started {
            if pass.epoch >= newest(&passes) && !self.revokes(pass) && !passes.contains(pass) {
                passes.push(*pass);
            }
        }
        passes.retain(|pass| !self.revokes(pass));
        passes
    }

    /// `key`, and each that has succeeded it in turn.
    pub fn line_from(&self, key: PublicKey) -> impl Iterator<Item = PublicKey> {
        std::iter::successors(Some(key), |key| self.successors.get(key).copied())
    }

    fn last_listings(&self) -> impl Iterator<Item = &Listing> {
        self.listings.values().filter_map(|listings| listings.last())
    }

    /// A node that had only retired, and that a restore has brought back, stays: it may hold the only copies of some mail.
    fn bar_keys(&self, roster: &mut Roster) {
        let listed = listed_keys(roster);
        let retiring = self.last_listings().filter(|listing| listing.is_retiring).map(|listing| &listing.key);
        for key in self.retired.iter().chain(retiring).filter(|key| !listed.contains(key)) {
            roster.departed.entry(key.0).or_insert(Departure::Retired);
        }
        roster.departed.extend(self.evicted.difference(&listed).map(|key| (key.0, Departure::Evicted)));
    }

    fn bind_hosts(&self, roster: &mut Roster) {
        let named = roster.hosts_by_name();
        for (name, uses) in &self.hosts {
            let id = named.get(name).copied().unwrap_or(roster.next_host_id());
            for used in uses {
                used.bind(roster.hosts.entry(id).or_insert_with(|| Host::named(&used.name)));
            }
        }
    }
}

fn newest(passes: &[PassRecord]) -> u32 {
    passes.last().map_or(0, |pass| pass.epoch)
}

fn listed_keys(roster: &Roster) -> BTreeSet<KeyStart> {
    roster.nodes.values().map(|record| record.contact.key.into()).collect()
}
