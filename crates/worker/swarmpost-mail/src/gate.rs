//! Answers what letters ask of people and groups, and what the engine asks of them about a mailbox.

use swarmpost_base::{MailboxId, MessageId, PublicKey, ShardId, SigningKey, WallTime};
use swarmpost_envelope::{Address, DeviceKeys, MailboxKeys, Message, Opened, Tally, Timer};
use swarmpost_store::{Keys, Listed, Mailbox, Record};
use swarmpost_wire::custody::Stub;
use swarmpost_wire::mail::{Item, Op};
use swarmpost_wire::record::{Known, RecordId};

use crate::letters::gate::{Gate, Posting};
use crate::letters::outgoing::Carrier;
use crate::letters::take::Arrival;
use crate::social::{self, Route};
use crate::{Incoming, Outgoing, Result, Row, Tx, Way};

impl Tx<'_> {
    pub(crate) fn gate(&self) -> &dyn Gate {
        self
    }
}

impl Gate for Tx<'_> {
    fn admit(
        &self,
        mailbox: &MailboxId,
        place: (MessageId, u64),
        saved_at: Option<WallTime>,
        opened: &Opened,
    ) -> Result<Option<PublicKey>> {
        social::admit(self, mailbox, place, saved_at, opened)
    }

    fn hear_again(
        &self,
        mailbox: &MailboxId,
        id: MessageId,
        saved_at: Option<WallTime>,
        opened: &Opened,
        notice: &[u8],
    ) -> Result<()> {
        self.groups().hear_letter(mailbox, id, saved_at, opened, notice)
    }

    fn passes_over(&self, mailbox: &Mailbox, arrival: &Arrival, opened: &Opened) -> Result<bool> {
        self.pass_if_blocked(mailbox, arrival, opened)
    }

    fn holds_back(&self, arrival: &Arrival, opened: &Opened) -> Result<bool> {
        self.came_while_blocked(arrival, opened)
    }

    fn first_passed_over(&self, mailbox: &MailboxId) -> Result<Option<u64>> {
        self.first_blocked_in_doubt(mailbox)
    }

    fn is_request(&self, conversation: &PublicKey) -> Result<bool> {
        social::is_request(self, conversation)
    }

    fn is_stranger(&self, person: &Address) -> Result<bool> {
        social::is_stranger(self, person)
    }

    fn is_blocked(&self, person: &PublicKey) -> Result<bool> {
        Tx::is_blocked(self, person)
    }

    fn acquaintances(&self, count: usize) -> Result<Vec<Address>> {
        Tx::acquaintances(self, count)
    }

    fn is_in_group(&self, group: &PublicKey) -> Result<bool> {
        Ok(self.groups().get(group)?.is_some_and(|kept| kept.tracker.is_in()))
    }

    fn posts_before_joining(&self, group: &PublicKey) -> Result<u64> {
        self.groups().posts_before_joining(group)
    }

    fn own_reader(&self) -> Result<Option<(SigningKey, Option<Known>)>> {
        self.locks().reader()
    }

    fn group_reader(&self, group: &PublicKey) -> Result<Option<(SigningKey, Known)>> {
        self.groups().reader(group)
    }

    fn group_keys(&self, group: &PublicKey) -> Result<Vec<MailboxKeys>> {
        self.groups().opening_keys(group)
    }

    fn posting(&self, queue: &MailboxId) -> Result<Option<Posting>> {
        Ok(self.groups().route(queue)?.map(|route| match route {
            Route::Open(keys, record, signer) => Posting::Open(keys, record, signer),
            _ => Posting::Shut,
        }))
    }

    fn post(&self, queue: &MailboxId, record: RecordId, items: Vec<Item>) -> Result<Op> {
        self.groups().post(queue, record, items)
    }

    fn signing_keys(&self) -> Result<DeviceKeys> {
        self.keys()
    }

    fn is_moving(&self) -> Result<bool> {
        self.is_signing_out()
    }

    fn prepare_resend(&self, Listed { conversation, record, .. }: &Listed) -> Result<bool> {
        Ok(self.prepare_revised(conversation, record)? && self.safety_calls().prepare_resend(record)?)
    }

    fn is_needless(&self, Listed { conversation, record, .. }: &Listed) -> Result<bool> {
        Ok(self.what_stands(conversation, record)?.is_void())
    }

    fn is_superseded(&self, conversation: &PublicKey, id: MessageId, message: &Message) -> Result<bool> {
        self.is_own_revised(conversation, id, message)
    }

    fn is_withdrawn(&self, row: Row) -> Result<bool> {
        Tx::is_withdrawn(self, row)
    }

    fn says_nothing_new(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        self.is_needless_revision(conversation, record)
    }

    fn date_to_keep(&self, record: &Record, at: WallTime, was_lost: bool) -> Result<Option<WallTime>> {
        self.stored_since(record, at, was_lost)
    }

    fn timer_of(&self, row: Row, record: &Record) -> Result<Option<Timer>> {
        self.timers().to_send(row, record)
    }

    fn receipts_in(&self, row: Row, record: &Record) -> Result<Vec<Tally>> {
        self.runs_to_tell(row, record)
    }

    fn unproved_loss(&self, shard: ShardId) -> Result<Option<Stub>> {
        Ok(self.groups().unproved_stubs()?.remove(&shard))
    }

    fn is_order(&self, letter: &Listed) -> Result<bool> {
        self.safety_calls().has_letter(&letter.record)
    }

    fn stand_in_for(&self, letter: &Listed) -> Result<()> {
        self.safety_calls().stand_in_for(&letter.record)
    }

    fn prepare_notice(&self, mailbox: &MailboxId, id: MessageId) -> Result<bool> {
        self.safety_calls().take_lost_notice(mailbox, id)
    }
}

impl Incoming<'_> {
    /// Hears that a mailbox's key was refused. Returns whether another may be found.
    pub fn key_refused(&self, name: &MailboxId) -> Result<bool> {
        match self.0.db.mailboxes().get(name)?.keys {
            Keys::Group(key) => self.0.groups().doubt(&key),
            // No lock comes with a file's parts.
            _ if *name == self.0.identity().mailbox()
                && !self.0.is_lock_open()?
                && !self.0.is_shut_out()? =>
            {
                self.0.check_lock().map(|()| true)
            }
            _ => Ok(true),
        }
    }

    /// Hears that a fetch was refused for its key. A first lock does not come with a fetch, as later ones do.
    pub fn fetch_refused(&self, name: &MailboxId) -> Result<()> {
        let is_news = *name == self.0.identity().mailbox() && self.0.locks().own_lock()?.is_none();
        if is_news { self.0.check_lock() } else { Ok(()) }
    }
}

impl Outgoing<'_> {
    /// Whether what waits for a mailbox can go now, by a link.
    pub fn way(&self, mailbox: &MailboxId) -> Result<Way> {
        self.way_by(Carrier::Link, mailbox)
    }

    /// The one judge of that. Only a group's posts may not go, a new device's first mail, and the first under somebody
    /// else's timer.
    pub(crate) fn way_by(&self, carrier: Carrier, mailbox: &MailboxId) -> Result<Way> {
        let groups = self.0.groups();
        Ok(match groups.route(mailbox)? {
            // A link puts a new timer in the record first, so that all members get it. A carried post brings its own.
            Some(Route::Open(..))
                if carrier == Carrier::Link && groups.timer_to_be(&mailbox.0)?.is_some() =>
            {
                Way::Wait
            }
            None | Some(Route::Open(..)) if self.0.locks().holds_up_list()? => Way::Wait,
            // The list has the timers, and a letter that left without its own would stay for good.
            None | Some(Route::Open(..)) if groups.awaits_list()? => Way::Wait,
            None | Some(Route::Open(..)) if !self.0.are_names_settled()? => Way::Wait,
            None if self.0.timers().hold_up(mailbox)? => Way::Wait,
            None | Some(Route::Open(..)) => Way::Open,
            Some(Route::Wait) => Way::Wait,
            Some(Route::Held(_)) => Way::Held,
        })
    }

    /// Hears that a post named another record than the swarm's. Returns whether it will be sealed for a new one.
    pub fn record_changed(&self, mailbox: &MailboxId) -> Result<bool> {
        self.0.groups().doubt(&mailbox.0)
    }
}
