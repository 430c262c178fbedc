//! Keeps what a worker writes apart from what names it.
//!
//! A read of the worker's own mailbox tells a member who is online. If a send reached that member just then, it could guess
//! the author. So reads and writes go by different guards, and a write to the worker's own swarm is put off at random when
//! it would arrive together with such a read. So is a write that a group's record causes, such as an invitation, which
//! would tell a swarm that holds both whose group it is.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{MailboxId, Moment, NodeId, Random, SwarmId};
use swarmpost_map::{Duty, Map};

/// A longer delay would hide more, and a person is waiting for it.
const DELAY: Range<Duration> = Duration::from_millis(300)..Duration::from_millis(2500);

pub(crate) struct Discretion {
    own_mailbox: MailboxId,
    /// The member that got the last read of it.
    own_member: Option<NodeId>,
    is_read_telling: bool,
    is_read_near: bool,
    held_until: Moment,
    /// When each swarm last saw something that can cause a notice, or a change to the list of groups.
    caused_at: BTreeMap<SwarmId, Moment>,
}

impl Discretion {
    pub(crate) fn new(own_mailbox: MailboxId) -> Self {
        Self {
            own_mailbox,
            own_member: None,
            is_read_telling: false,
            is_read_near: false,
            held_until: Moment::default(),
            caused_at: BTreeMap::new(),
        }
    }

    /// Says whether a read is about to leave, so that a write would only just precede it.
    pub(crate) fn note_read_link(&mut self, is_near: bool) {
        self.is_read_near = is_near;
    }

    /// A crowded guard has kept the worker's first reads until now.
    pub(crate) fn note_held_reads_leave(&mut self, now: Moment, random: &mut Random) {
        self.held_until = now + random.random_range(DELAY);
    }

    /// The next read is one that a person's waking or command causes, as it does their sends. A routine poll is no
    /// likelier to come with a send than at any other time, so it holds nothing up.
    pub(crate) fn expect_read(&mut self) {
        self.is_read_telling = true;
    }

    pub(crate) fn note_read(
        &mut self,
        now: Moment,
        mailbox: &MailboxId,
        member: NodeId,
        random: &mut Random,
    ) {
        if *mailbox == self.own_mailbox {
            self.own_member = Some(member);
            if std::mem::take(&mut self.is_read_telling) {
                self.held_until = now + random.random_range(DELAY);
            }
        }
    }

    /// Until when a request must wait, if it must.
    pub(crate) fn holds(
        &self,
        now: Moment,
        map: &Map,
        duty: Duty,
        mailbox: &MailboxId,
        random: &mut Random,
    ) -> Option<Moment> {
        if duty == Duty::Read || swarm_of(map, mailbox) != swarm_of(map, &self.own_mailbox) {
            return None;
        }
        let until = if self.is_read_near { now + random.random_range(DELAY) } else { self.held_until };
        (until > now).then_some(until)
    }

    /// Hears of dealings with the record of `mailbox`. A notice in the worker's own mailbox may have caused those.
    pub(crate) fn note_cause(&mut self, now: Moment, map: &Map, mailbox: &MailboxId) {
        self.caused_at.extend([mailbox, &self.own_mailbox].map(|seen| (swarm_of(map, seen), now)));
    }

    /// When a write to `mailbox` that follows from them may go. Each is drawn apart, so that they do not go together.
    pub(crate) fn draw_sequel(&self, map: &Map, mailbox: &MailboxId, random: &mut Random) -> Moment {
        let caused_at = self.caused_at.get(&swarm_of(map, mailbox));
        caused_at.map_or_else(Moment::default, |&at| at + random.random_range(DELAY))
    }

    /// The member that reads the worker's own mailbox should not also see it read a group's.
    pub(crate) fn avoided_member(&self, mailbox: &MailboxId) -> Option<NodeId> {
        self.own_member.filter(|_| *mailbox != self.own_mailbox)
    }
}

fn swarm_of(map: &Map, mailbox: &MailboxId) -> SwarmId {
    map.placement(map.shard_of(mailbox)).swarm
}
