//! Keeps what a worker writes apart from what names it.
//!
//! A read of the worker's own mailbox tells a member who is online. If a send reached that member just then, it could guess
//! the author. So reads and writes go by different guards, and a write to the worker's own swarm is put off at random when
//! it would arrive together with such a read.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{MailboxId, Moment, NodeId, Random};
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
}

impl Discretion {
    pub(crate) fn new(own_mailbox: MailboxId) -> Self {
        Self {
            own_mailbox,
            own_member: None,
            is_read_telling: false,
            is_read_near: false,
            held_until: Moment::default(),
        }
    }

    /// Says whether a read is about to leave, so that a write would only just precede it.
    pub(crate) fn note_read_link(&mut self, is_near: bool) {
        self.is_read_near = is_near;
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
        let swarm = |mailbox| map.placement(map.shard_of(mailbox)).swarm;
        if duty == Duty::Read || swarm(mailbox) != swarm(&self.own_mailbox) {
            return None;
        }
        let until = if self.is_read_near { now + random.random_range(DELAY) } else { self.held_until };
        (until > now).then_some(until)
    }

    /// The member that reads the worker's own mailbox should not also see it read a group's.
    pub(crate) fn avoided_member(&self, mailbox: &MailboxId) -> Option<NodeId> {
        self.own_member.filter(|_| *mailbox != self.own_mailbox)
    }
}
