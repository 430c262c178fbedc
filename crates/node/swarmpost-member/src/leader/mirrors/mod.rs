//! Keeping a shard's records in two other swarms too, and taking them back after a loss.
//!
//! A mirror is a shard like any other. It holds a copy under the record's own mailbox, which no worker can ask it for.

mod copies;
mod letters;
mod notes;
mod peers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use swarmpost_base::{Extras, MailboxId, Moment, NodeId, ShardId, codec};
use swarmpost_map::{Epochs, LossKind, Network};
use swarmpost_wire::keeping::Age;
use swarmpost_wire::mail::{Era, Reply};

pub use self::letters::{Answer, Body, Letter};
use self::{letters::Question, peers::Peer};
use super::{Asker, Chores, Desk};
use crate::note::{self, Mirror};
use crate::peer::Outcome;

const MIRRORS: usize = 2;
/// The shards among which mirrors are chosen never change, so a shard that has lost everything knows whom to ask.
const CANDIDATES: usize = 16;
/// How long the answer to a removal waits for a mirror.
const ANSWER_WAIT_MAX: Duration = Duration::from_millis(1500);
/// How long, after a loss, posts and changes wait for mirrors that are silent.
const RECOVERY_WAIT_MAX: Duration = Duration::from_secs(10);
pub const RECOVERY_RETRY_MS: u32 = 500;
const SURVEY_INTERVAL: Duration = Duration::from_hours(1);
const REVIEWS_AT_ONCE: usize = 64;

/// What a leader knows of mirrors. The next one finds it all out again.
#[derive(Default)]
pub struct Mirrors {
    /// The version of the network from which `wanted` was chosen.
    version: Option<u64>,
    candidates: Vec<ShardId>,
    wanted: Vec<Mirror>,
    age: Age,
    era: Era,
    patient_until: Moment,
    next_survey: Moment,
    peers: BTreeMap<ShardId, Peer>,
    /// Records of which something has changed, here or in a mirror.
    unreviewed: BTreeSet<MailboxId>,
    removals: Vec<Removal>,
    /// Each shard's last request for a list, while this one waits for its turn at the disks. After a loss all shards ask at once.
    unlisted: BTreeMap<ShardId, (NodeId, Letter)>,
    /// Answers that wait for this entry's commit.
    answers: VecDeque<(u64, (NodeId, Letter))>,
    letters: Vec<(NodeId, Letter)>,
    outcomes: Vec<(Asker, Outcome)>,
}

/// A put that shuts somebody out, and has yet to be answered.
struct Removal {
    asker: Asker,
    mailbox: MailboxId,
    index: u64,
    until: Moment,
    extras: Extras,
}

impl Mirrors {
    /// Hands over what is ready to leave.
    pub fn collect(&mut self, letters: &mut Vec<(NodeId, Letter)>, outcomes: &mut Vec<(Asker, Outcome)>) {
        letters.append(&mut self.letters);
        outcomes.append(&mut self.outcomes);
    }

    pub fn askers(self) -> impl Iterator<Item = Asker> {
        self.removals.into_iter().map(|removal| removal.asker)
    }
}

impl Desk<'_> {
    /// Does what is due, as a mirror and as a shard that has some.
    pub fn tend_mirrors(&mut self) -> Chores {
        let (now, ledger, mirrors) = (self.now.moment, self.ledger, &mut self.leader.mirrors);
        while let Some((_, answer)) = mirrors.answers.pop_front_if(|(index, _)| *index <= ledger.applied()) {
            mirrors.letters.push(answer);
        }
        let is_over = |removal: &mut Removal| {
            let keeping = note::keeping(&removal.mailbox, ledger.held(&removal.mailbox));
            removal.index <= ledger.applied()
                && (now >= removal.until || keeping.is_none_or(|it| !it.awaits_mirror))
        };
        let over = mirrors.removals.extract_if(.., is_over);
        mirrors
            .outcomes
            .extend(over.map(|removal| (removal.asker, Outcome::Done(Reply::RecordPut, removal.extras))));

        if !self.leader.mirrors.unlisted.is_empty() && self.may_do_chores() {
            let unlisted = std::mem::take(&mut self.leader.mirrors.unlisted);
            unlisted.into_values().for_each(|(from, letter)| self.hear_letter(from, letter));
        }

        self.follow_network();
        for mailbox in Vec::from_iter(self.leader.mirrors.unreviewed.iter().copied().take(REVIEWS_AT_ONCE)) {
            if self.review(&mailbox) == Ok(Chores::Done) {
                self.leader.mirrors.unreviewed.remove(&mailbox);
            }
        }
        Vec::from_iter(self.leader.mirrors.peers.keys().copied()).into_iter().for_each(|peer| self.ask(peer));
        let Mirrors { peers, unreviewed, removals, .. } = &self.leader.mirrors;
        let is_done = unreviewed.is_empty() && removals.is_empty() && peers.values().all(Peer::is_idle);
        if is_done { Chores::Done } else { Chores::Unfinished }
    }

    /// Takes a letter from another shard's leader.
    pub fn hear_letter(&mut self, from: NodeId, letter: Letter) {
        match letter.body {
            Body::Question(Question::List(None)) if !self.may_do_chores() => {
                self.leader.mirrors.unlisted.insert(letter.from, (from, letter));
            }
            Body::Question(ref question) => self.answer(from, &letter, question),
            Body::Answer(answer) => self.hear_answer(letter.from, letter.ticket, answer),
        }
    }

    /// Holds the answer to a put, if the record has shut somebody out and no mirror knows yet. Returns whether it has.
    pub(super) fn hold_for_mirror(
        &mut self,
        asker: Asker,
        mailbox: MailboxId,
        index: u64,
        extras: &Extras,
    ) -> bool {
        let waits = note::keeping(&mailbox, self.held(&mailbox)).is_some_and(|keeping| keeping.awaits_mirror);
        let until = self.now.moment + ANSWER_WAIT_MAX;
        self.leader.mirrors.removals.extend(waits.then(|| Removal {
            asker,
            mailbox,
            index,
            until,
            extras: extras.clone(),
        }));
        waits
    }

    /// Whether all that the mirrors have has come back. After the shard's own loss, no wait for its present ones is too long.
    pub(super) fn has_heard_mirrors(&self) -> bool {
        let Mirrors { peers, wanted, age, .. } = &self.leader.mirrors;
        // A restore of every node takes the mirrors back too.
        let is_own_loss = crate::locks::has_own_loss(*age, self.ledger);
        let is_needed =
            |shard| self.is_patient() || is_own_loss && wanted.iter().any(|mirror| mirror.shard == shard);
        *age == self.age()
            && peers.iter().all(|(&shard, peer)| match peer.history {
                Some(_) => peer.copies.keys().all(|mailbox| self.mirror_ahead(mailbox).is_none()),
                None => !is_needed(shard),
            })
    }

    /// Whether the leader has only lately begun to ask what a loss may have taken.
    pub(super) fn is_patient(&self) -> bool {
        self.now.moment < self.leader.mirrors.patient_until
    }

    /// Chooses mirrors by the newest map.
    fn follow_network(&mut self) {
        let (now, age, era, network) = (self.now.moment, self.age(), self.era(), self.network);
        let mirrors = &mut self.leader.mirrors;
        if mirrors.version.is_none() {
            mirrors.candidates = candidates(network, self.shard);
        }
        if mirrors.version.replace(network.version) != Some(network.version) {
            let wanted = choose(network, self.shard, &mirrors.candidates);
            if wanted != mirrors.wanted {
                (mirrors.wanted, mirrors.next_survey) = (wanted, now);
            }
        }
        if age != mirrors.age {
            mirrors.peers = mirrors.candidates.iter().map(|&shard| (shard, Peer::default())).collect();
            (mirrors.age, mirrors.next_survey, mirrors.patient_until) = (age, now, now + RECOVERY_WAIT_MAX);
        }
        if std::mem::replace(&mut mirrors.era, era) != era || now >= mirrors.next_survey {
            mirrors.next_survey = now + SURVEY_INTERVAL;
            mirrors.peers.values_mut().for_each(|peer| peer.refused.clear());
            let all = self.ledger.leases().map(|(mailbox, _)| mailbox);
            mirrors.unreviewed.extend(all.filter(|mailbox| network.map.shard_of(mailbox) == self.shard));
        }
    }
}

/// Changes with each loss that a shard has, whether its operator accepted it or a sender proved it.
fn history_with_proofs(history: u64, epochs: &Epochs) -> u64 {
    let proven = epochs.last_loss().filter(|epoch| epoch.loss == Some(LossKind::Proven));
    history ^ u64::from(proven.map_or(0, |epoch| u32::from_le_bytes(epoch.name.0))) << 32
}

fn candidates(network: &Network, home: ShardId) -> Vec<ShardId> {
    let mut others =
        Vec::from_iter((0..network.map.shards.len() as u32).map(ShardId).filter(|&one| one != home));
    others.sort_by_cached_key(|one| {
        *blake3::keyed_hash(&network.map.salt, &codec::encode(&(home, one))).as_bytes()
    });
    others.into_iter().take(CANDIDATES).collect()
}

/// The first candidates that share a swarm neither with `home` nor with each other.
fn choose(network: &Network, home: ShardId, candidates: &[ShardId]) -> Vec<Mirror> {
    let mut swarms = BTreeSet::from([network.map.placement(home).swarm]);
    let apart = candidates.iter().filter(|&&shard| swarms.insert(network.map.placement(shard).swarm));
    let mirror = |&shard: &ShardId| Mirror {
        shard,
        history: Some(history_with_proofs(
            network.roster.shards[shard.0 as usize].history,
            &network.map.epochs(shard),
        )),
    };
    match Vec::from_iter(apart.take(MIRRORS).map(mirror)) {
        // Damage to a few disks can cost one shard and spare the next.
        none if none.is_empty() => {
            Vec::from_iter(candidates.first().map(|&shard| Mirror { shard, history: None }))
        }
        mirrors => mirrors,
    }
}
