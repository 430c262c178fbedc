//! When to speak to the directory, and to which of its nodes.

use std::{collections::BTreeMap, io, mem, time::Duration};

use bytes::Bytes;
use rand::RngExt;
use swarmpost_base::{Moment, NodeId, PublicKey, Random, ShardId};
use swarmpost_map::{Contact, Network, NodeRole};
use swarmpost_service::{Action, CallId};
use swarmpost_wire::report::{self, Call, CopyHealth, Enrolment, Hindrances, ShardReport};

use crate::{NEVER, addresses::Addresses};

/// How long a directory node has to answer a report.
const ANSWER_WAIT: Duration = Duration::from_secs(2);
/// After this long without a leader's answer, the node also calls: the directory may have moved, or have retired it.
const CALL_AFTER: Duration = Duration::from_secs(3);
/// After this long, and more in a long outage, the next directory node is called too. The first may still answer.
const CALL_WAIT: Duration = Duration::from_secs(3);
const RETRY_MIN: Duration = Duration::from_millis(40);
const REPORT_RETRY_MAX: Duration = Duration::from_secs(3);
const CALL_RETRY_MAX: Duration = Duration::from_secs(10);
/// How often the role is checked for news: closely for a while after a change, then at leisure.
const LOOK_GAP_STIRRED: Duration = Duration::from_millis(50);
const LOOK_GAP_CALM: Duration = Duration::from_secs(1);
const STIRRED_FOR: Duration = Duration::from_secs(3);
/// By now an answer to any earlier report has come, even to one from this node's last process.
const ANSWERED_BY: Duration = Duration::from_secs(1);

/// A copy's history, and the last entry that a new one could keep.
type LogEnd = (u64, Option<(u64, u64)>);

/// The part of a report that is worth sending at once when it changes.
type Standing = (([bool; 2], Hindrances), Vec<(ShardId, Option<u64>, u64, CopyHealth)>);

pub(crate) struct Liaison {
    /// From the network file, until there is a map.
    contacts: Vec<Contact>,
    directory: Vec<NodeId>,
    /// Picks the next directory node to try. It starts at random, to spread the fleet's first calls.
    turn: usize,
    leader: Option<NodeId>,
    interval: Duration,
    /// Since when the node has been without a leader's answer. `None` while it has one.
    adrift_since: Option<Moment>,
    answer_due: Option<Moment>,
    report_due: Moment,
    look_due: Moment,
    stirred_until: Moment,
    standing: Standing,
    /// How far each log reached in the last report, and since when the reports have said so.
    log_ends: BTreeMap<ShardId, (LogEnd, Moment)>,
    last_call: CallId,
    pub last_called: Option<Contact>,
    call_due: Moment,
    told_not_admitted: bool,
}

impl Liaison {
    pub fn new(own_key: PublicKey, mut contacts: Vec<Contact>, random: &mut Random) -> Self {
        // A new directory node's own file lists it, and it takes no calls until it has enrolled.
        contacts.retain(|contact| contact.key != own_key);
        Self {
            turn: random.random_range(0..contacts.len().max(1)),
            contacts,
            directory: Vec::new(),
            leader: None,
            interval: LOOK_GAP_CALM,
            adrift_since: None,
            answer_due: None,
            report_due: Moment::default(),
            look_due: Moment::default(),
            stirred_until: Moment::default(),
            standing: Standing::default(),
            log_ends: BTreeMap::new(),
            last_call: CallId(0),
            last_called: None,
            call_due: Moment::default(),
            told_not_admitted: false,
        }
    }

    pub fn learn(&mut self, now: Moment, network: &Network, addresses: &Addresses) {
        if self.directory.is_empty() {
            self.adrift_since = Some(now);
        }
        let directory = network.roster.with_role(NodeRole::Directory);
        let (nodes, mut contacts): (_, Vec<_>) =
            directory.map(|(node, record)| (node, addresses.contact(record))).unzip();
        // The file may be newer than a cached map.
        self.contacts.retain(|contact| !contacts.contains(contact));
        contacts.append(&mut self.contacts);
        (self.directory, self.contacts) = (nodes, contacts);
        if self.leader.take_if(|leader| !self.directory.contains(leader)).is_some() {
            (self.answer_due, self.report_due) = (None, now);
            self.adrift_since.get_or_insert(now);
        }
        self.interval = report::report_interval(&network.roster.policy);
        self.stir(now);
    }

    /// How long the node has been without a leader's answer.
    pub fn silence(&self, now: Moment) -> Duration {
        self.adrift_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// The directory node that reports go to.
    pub fn leader(&self) -> Option<NodeId> {
        self.leader
    }

    /// The role may soon have news.
    pub fn stir(&mut self, now: Moment) {
        self.stirred_until = now + STIRRED_FOR;
        self.look_due = self.look_due.min(now + LOOK_GAP_STIRRED);
    }

    pub fn report_now(&mut self, now: Moment) {
        self.report_due = now;
    }

    pub fn noted(&mut self, now: Moment, from: NodeId) {
        if self.silence(now) > CALL_AFTER {
            tracing::info!(leader = %from, "in touch with the directory");
        }
        (self.leader, self.adrift_since, self.answer_due) = (Some(from), None, None);
    }

    pub fn follow(&mut self, now: Moment, leader: NodeId) {
        (self.leader, self.answer_due, self.report_due) = (Some(leader), None, now);
        self.stir(now);
    }

    /// If reports go to `node`, sends the next one elsewhere.
    pub fn turn_from(&mut self, now: Moment, node: NodeId, hint: Option<NodeId>, random: &mut Random) {
        if self.leader != Some(node) {
            return;
        }
        self.adrift_since.get_or_insert(now);
        self.leader = hint.filter(|hint| self.directory.contains(hint));
        self.answer_due = None;
        self.report_due =
            now + if self.leader.is_some() { RETRY_MIN } else { self.retry(now, REPORT_RETRY_MAX, random) };
    }

    pub fn wants_a_look(&self, now: Moment) -> bool {
        now >= self.next_look()
    }

    /// Takes the role's state, and returns the node to report it to, if it is time.
    pub fn look(
        &mut self,
        now: Moment,
        service: ([bool; 2], Hindrances),
        shards: &[ShardReport],
        random: &mut Random,
    ) -> Option<NodeId> {
        if let (Some(due), Some(leader)) = (self.answer_due, self.leader)
            && now >= due
        {
            self.turn_from(now, leader, None, random);
        }
        let brief =
            |copy: &ShardReport| (copy.shard, copy.leads_in_term, copy.config_index, copy.health.clone());
        let standing = (service, shards.iter().map(brief).collect());
        if standing != self.standing {
            self.standing = standing;
            self.stirred_until = now + STIRRED_FOR;
            if self.leader.is_some() {
                self.report_due = now;
            }
        }
        // A whole second is also one of a storage node's ticks, and so costs no waking of its own.
        let next_second = Moment((now.0 + 1).next_multiple_of(LOOK_GAP_CALM.as_micros() as u64));
        self.look_due = if now < self.stirred_until { now + LOOK_GAP_STIRRED } else { next_second };
        if now < self.report_due {
            return None;
        }
        self.report_due = now + self.interval;
        if self.leader.is_none() {
            self.turn += 1;
            self.leader = Some(self.directory[self.turn.checked_rem(self.directory.len())?]);
        }
        self.answer_due.get_or_insert(now + ANSWER_WAIT);
        let since = |copy| self.reported_since(copy).unwrap_or(now);
        self.log_ends = shards.iter().map(|copy| (copy.shard, (log_end(copy), since(copy)))).collect();
        self.leader
    }

    /// Whether the directory's orders can be taken to be about the log that `copy` has now.
    pub fn is_known(&self, now: Moment, copy: &ShardReport) -> bool {
        self.reported_since(copy).is_some_and(|since| now - since >= ANSWERED_BY)
    }

    /// Has the directory repeat its orders once they will count.
    pub fn ask_again(&mut self, now: Moment) {
        self.report_due = self.report_due.min(now + ANSWERED_BY);
    }

    fn reported_since(&self, copy: &ShardReport) -> Option<Moment> {
        self.log_ends.get(&copy.shard).filter(|(end, _)| *end == log_end(copy)).map(|(_, since)| *since)
    }

    pub fn answered(
        &mut self,
        now: Moment,
        answer: io::Result<Bytes>,
        random: &mut Random,
    ) -> Option<Enrolment> {
        self.call_due = now + self.retry(now, CALL_RETRY_MAX, random);
        let answer = answer.and_then(|answer| report::decode_call(&answer).map_err(io::Error::other));
        let answer =
            answer.inspect_err(|error| tracing::debug!(%error, "a directory node did not answer")).ok()?;
        if answer == Enrolment::NotAdmitted && !mem::replace(&mut self.told_not_admitted, true) {
            tracing::warn!("waiting to be admitted: give this node's card to `swarmpost network admit`");
        }
        Some(answer)
    }

    /// Calls the directory if it cannot be reached as a peer.
    pub fn flush(&mut self, now: Moment, version: u64, out: &mut Vec<Action>) -> Moment {
        let enrolled = !self.directory.is_empty();
        let wanted_from = match enrolled {
            true => self.adrift_since.map(|since| since + CALL_AFTER),
            false => Some(*self.adrift_since.get_or_insert(now)),
        };
        let mut call_due = wanted_from.map_or(NEVER, |wanted| wanted.max(self.call_due));
        if now >= call_due {
            call_due = now + CALL_WAIT + (self.silence(now) / 5).min(CALL_RETRY_MAX);
            self.call_due = call_due;
            self.last_call.0 += 1;
            let contact = self.contacts[(self.turn + self.last_call.0 as usize) % self.contacts.len()];
            self.last_called = Some(contact);
            out.push(Action::Call(self.last_call, contact, report::encode_call(&Call::Enrol(version))));
        }
        if enrolled { call_due.min(self.next_look()) } else { call_due }
    }

    fn next_look(&self) -> Moment {
        self.look_due.min(self.report_due).min(self.answer_due.unwrap_or(NEVER))
    }

    /// Waits grow with the outage, so a short one costs little time and a long one little work.
    fn retry(&self, now: Moment, longest: Duration, random: &mut Random) -> Duration {
        (self.silence(now) / 5).clamp(RETRY_MIN, longest).mul_f64(random.random_range(0.5..1.0))
    }
}

fn log_end(copy: &ShardReport) -> LogEnd {
    (copy.history, copy.last_usable)
}
