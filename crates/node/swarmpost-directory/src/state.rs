//! What the directory's log holds: the network, and the records that only the directory needs.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{Extra, NodeId, WallTime};
use swarmpost_facts::Fact;
use swarmpost_map::{
    Extras, Genesis, Handover, Map, Network, NodeRole, NodeState, Roster, Signers, UpdateError,
    decode_with_tail, encode_with_tail,
};
use swarmpost_wire::LEVEL;

use crate::changes::{Change, ChangeLog};
use crate::decisions::Decided;
use crate::planner::Layout;
use crate::silences::{Jury, Silences};
use crate::testimonies::Testimonies;
use crate::{released, warrant};

const VERSION: u8 = 2;
/// In a [`Tail`]: the record's signed network takes the place of one that may have a later number.
const UNDOES: Extra<()> = Extra::new(0);
/// In a [`Tail`]: what nodes have signed of its changes. A snapshot has those of the last few entries.
const TESTIMONIES: Extra<Testimonies> = Extra::new(1);
/// In a [`Tail`]: why it calls nodes lost. A snapshot has that for all who still are.
const SILENCES: Extra<Silences> = Extra::new(2);

/// The version that every directory node works out from the network file. It is never signed.
pub(crate) const GENESIS_VERSION: u64 = 1;

/// The directory's state as of some entry.
#[derive(Clone)]
pub(crate) struct State {
    /// Committed, but without signatures.
    pub network: Network,
    pub ledger: Ledger,
    pub log: ChangeLog,
    pub decided: Arc<Decided>,
    pub testimonies: Testimonies,
    pub silences: Silences,
    /// From the network file, which no entry can change.
    salt: [u8; 32],
    /// What the log's entries of format 1 come to, until one of this format follows them.
    released: released::State,
}

/// Work in hand. It does not grow with age, and all that matters in it can be worked out again from the roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub shard_count: u32,
    /// Retiring, whether or not they are also lost.
    pub leaving: BTreeSet<NodeId>,
    pub layout: Layout,
    /// The members that the directory's own group works towards.
    pub directory: Vec<NodeId>,
    /// The keys that today's signers are asked to hand over to.
    pub next_signers: Option<Signers>,
}

/// The next state, while the leader edits it.
#[derive(Clone)]
pub(crate) struct Draft {
    pub now: WallTime,
    pub version: u64,
    pub map: Map,
    pub roster: Roster,
    pub ledger: Ledger,
    pub handover: Option<Handover>,
    /// What the operator has changed in it.
    pub changes: Vec<String>,
    pub decided: Arc<Decided>,
    /// Those of them that the log is to gain.
    pub new_facts: Vec<Fact>,
    pub testimonies: Testimonies,
    pub silences: Silences,
    pub jury: Option<Jury>,
}

/// An entry or a snapshot. The leader has decided everything, so applying one decides nothing.
#[derive(Serialize, Deserialize)]
struct Record {
    network: Bytes,
    /// `None` if it is unchanged.
    ledger: Option<Ledger>,
    log: Logged,
}

/// What follows a [`Record`] in version 3.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Tail {
    /// The operator's signed facts that an entry adds. A snapshot has them all.
    facts: Vec<Bytes>,
    extras: Extras,
}

impl Tail {
    fn with<'a>(
        facts: impl IntoIterator<Item = &'a Fact>,
        testimonies: &Testimonies,
        silences: &Silences,
    ) -> Self {
        let mut extras = Extras::default();
        if !testimonies.is_empty() {
            extras.set(TESTIMONIES, testimonies);
        }
        if !silences.is_empty() {
            extras.set(SILENCES, silences);
        }
        Self { facts: facts.into_iter().map(Fact::to_bytes).collect(), extras }
    }
}

#[derive(Serialize, Deserialize)]
enum Logged {
    More(Vec<Change>),
    Whole(ChangeLog),
}

impl State {
    pub fn genesis(genesis: &Genesis) -> Self {
        let (map, roster) = genesis.first_version();
        let directory = roster.with_role(NodeRole::Directory).map(|(node, _)| node).collect();
        Self {
            network: Network::blank(genesis.signers()).next(map, roster, None),
            ledger: Ledger { shard_count: genesis.shard_count, directory, ..Ledger::default() },
            log: ChangeLog::default(),
            decided: Arc::default(),
            testimonies: Testimonies::default(),
            silences: Silences::default(),
            salt: genesis.salt,
            released: released::State::default(),
        }
    }

    /// Whether the log ends with a map that was taken over from the fleet. The directory had fallen behind, then, and whatever
    /// it had made sure of before counts for nothing until it has heard the fleet and recorded a version of its own.
    pub fn is_taken_over(&self) -> bool {
        self.network.has_signatures()
    }

    pub fn draft(&self, now: WallTime) -> Draft {
        let Network { version, map, roster, .. } = &self.network;
        let mut ledger = self.ledger.clone();
        // Nobody signs the ledger, so a seized leader may have left anything in it.
        ledger.leaving.retain(|&node| warrant::may_retire(node, &self.network, &self.decided.rulings));
        let mut roster = roster.clone();
        if !warrant::covers_the_fleet(&self.network) {
            ledger.leaving.iter().for_each(|&node| roster.add_unsigned_leaver(node));
        }
        roster.policy.feature_level = LEVEL.into();
        Draft {
            now,
            changes: Vec::new(),
            decided: self.decided.clone(),
            new_facts: Vec::new(),
            testimonies: Testimonies::default(),
            silences: Silences::default(),
            jury: Jury::of(&self.network),
            version: version + 1,
            map: map.clone(),
            roster,
            ledger,
            handover: None,
        }
    }

    /// The entry that turns this state into `draft`, unless there is nothing to record.
    pub fn entry_for(&self, draft: Draft) -> Option<Bytes> {
        let Draft {
            now,
            version,
            map,
            roster,
            ledger,
            handover,
            changes,
            new_facts,
            testimonies,
            silences,
            ..
        } = draft;
        let ledger = (ledger != self.ledger).then_some(ledger);
        let same = version == self.network.version + 1
            && ledger.is_none()
            && handover.is_none()
            && new_facts.is_empty()
            && !self.is_taken_over()
            && map == self.network.map
            && roster == self.network.roster;
        // Nodes can enrol only from a signed version, and workers can read only one of this format.
        (!same || self.network.version == GENESIS_VERSION || self.network.is_released()).then(|| {
            let network =
                self.network.next_at(version, map, roster, handover).update_for_node(self.network.version);
            let log =
                Logged::More(changes.into_iter().map(|what| Change { at: now, version, what }).collect());
            encode_with_tail(
                VERSION,
                &Record { network, ledger, log },
                &Tail::with(&new_facts, &testimonies, &silences),
            )
            .into()
        })
    }

    /// The entry that takes over `signed`, if that is newer than the whole log, as it is after a restore.
    ///
    /// The fleet already holds that version, so the next one must follow from it.
    pub fn entry_to_catch_up(&self, signed: &Network, now: WallTime) -> Option<Bytes> {
        if signed.version <= self.network.version {
            return None;
        }
        let what = format!(
            "the directory was restored; changes since version {} are in force, but not listed here",
            self.network.version
        );
        Some(self.entry_to_take_over(signed, now, what, Extras::default()))
    }

    /// The entry that goes back to `signed`, from a committed version that nobody will sign for its change to `what`.
    pub fn entry_to_undo(&self, signed: &Network, now: WallTime, what: &str) -> Bytes {
        let what = format!(
            "undid a change to {what} that the operator had not signed; a directory node may be seized"
        );
        self.entry_to_take_over(signed, now, what, Extras::default().with(UNDOES, &()))
    }

    fn entry_to_take_over(&self, signed: &Network, now: WallTime, what: String, extras: Extras) -> Bytes {
        let (nodes, mut ledger) = (&signed.roster.nodes, self.ledger.clone());
        // A lost node's retirement may have been cancelled since, unless the roster still notes it.
        let unsigned = signed.roster.unsigned_leavers();
        ledger.leaving.retain(|node| {
            nodes.get(node).is_some_and(|record| record.state == NodeState::Lost)
                && (signed.roster.owes_mail(*node).is_some() || unsigned.contains(node))
        });
        ledger.leaving.extend(nodes.keys().filter(|node| nodes[node].state == NodeState::Retiring));
        ledger.layout = Layout::nearest(signed, ledger.layout.swarms_formed);
        ledger.directory = signed.signing_nodes().collect();
        ledger.next_signers = None;
        let log = Logged::More(vec![Change { at: now, version: signed.version, what }]);
        // Whole, since a log that was founded again may not lead to it.
        let record = Record { network: signed.update_for_node(0), ledger: Some(ledger), log };
        encode_with_tail(VERSION, &record, &Tail { extras, ..Tail::default() }).into()
    }

    /// There is none of a network that is still in format 1.
    pub fn snapshot(&self) -> Option<Bytes> {
        (!self.network.is_released()).then(|| {
            let record = Record {
                network: self.network.update_for_node(0),
                ledger: Some(self.ledger.clone()),
                log: Logged::Whole(self.log.clone()),
            };
            encode_with_tail(
                VERSION,
                &record,
                &Tail::with(self.decided.facts.iter(), &self.testimonies, &self.silences),
            )
            .into()
        })
    }

    /// A snapshot may stand for an entry that undid this state, so its number does not matter.
    pub fn apply_snapshot(&mut self, snapshot: &[u8], genesis: &Self) -> Result<(), UpdateError> {
        *self = Self { decided: self.decided.clone(), ..genesis.clone() };
        self.apply(snapshot)
    }

    /// Applies an entry. One that is no newer changes nothing, unless it undoes this state.
    pub fn apply(&mut self, record: &[u8]) -> Result<(), UpdateError> {
        if record.first() == Some(&released::VERSION) {
            self.ledger = self.released.apply(record)?;
            self.network = self.released.upgraded(&self.network);
            return Ok(());
        }
        let (Record { network, ledger, log }, Tail { facts, extras }) = decode_with_tail(VERSION, record)?;
        let next = match network.first() == Some(&released::VERSION) {
            true => self.released.catch_up(&network)?.then(|| self.released.upgraded(&self.network)),
            false if extras.get(UNDOES).is_some() => self.network.emptied().patched(&network)?,
            false => self.network.patched(&network)?,
        };
        if let Some(network) = next {
            let facts = facts.iter().filter_map(|bytes| Fact::from_bytes(bytes));
            let facts = facts.chain(swarmpost_facts::published_in(&network.roster));
            let news = facts.filter(|fact| !self.decided.facts.contains(fact)).collect();
            self.decided.add(Fact::genuine(news, &self.salt));
            extras.get(TESTIMONIES).into_iter().for_each(|later| self.testimonies.extend(later));
            self.silences.extend(extras.get(SILENCES).unwrap_or_default());
            self.silences.forget_spent(&network.roster);
            self.network = network;
            if let Some(ledger) = ledger {
                self.ledger = ledger;
            }
            match log {
                Logged::More(changes) if changes.is_empty() => {}
                Logged::More(changes) => self.log.extend(changes),
                Logged::Whole(log) => self.log = log,
            }
        }
        Ok(())
    }
}
