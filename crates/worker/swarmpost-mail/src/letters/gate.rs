//! What letters must ask of people and groups: who may come in, and how mail leaves.

use swarmpost_base::{MailboxId, MessageId, PublicKey, ShardId, SigningKey, WallTime};
use swarmpost_envelope::{Address, DeviceKeys, GroupKeys, MailboxKeys, Message, Opened, Tally, Timer};
use swarmpost_store::{Listed, Mailbox, Record};
use swarmpost_wire::custody::Stub;
use swarmpost_wire::mail::{Item, Op};
use swarmpost_wire::record::{Known, RecordId};

use crate::letters::take::Arrival;
use crate::{Result, Row};

/// Whether a group's posts can be sealed.
pub(crate) enum Posting {
    /// Seal them with these keys, name this record, and sign with this key.
    Open(GroupKeys, RecordId, SigningKey),
    Shut,
}

/// Each question has one answer. What any number of features may want to hear is a [`super::hooks::Feature`]'s affair.
pub(crate) trait Gate {
    /// Judges a new and authentic head, and acts on a notice. Returns the conversation that has it, unless it is passed over.
    fn admit(
        &self,
        mailbox: &MailboxId,
        place: (MessageId, u64),
        saved_at: Option<WallTime>,
        opened: &Opened,
    ) -> Result<Option<PublicKey>>;

    /// Acts on a notice that may have been heard before.
    fn hear_again(
        &self,
        mailbox: &MailboxId,
        id: MessageId,
        saved_at: Option<WallTime>,
        opened: &Opened,
        notice: &[u8],
    ) -> Result<()>;

    /// Whether a head at the cursor is passed over without counting as seen, since it may yet be wanted.
    fn passes_over(&self, mailbox: &Mailbox, arrival: &Arrival, opened: &Opened) -> Result<bool>;

    /// Whether a head that is ahead of the cursor must wait for that judgement.
    fn holds_back(&self, arrival: &Arrival, opened: &Opened) -> Result<bool>;

    /// The number of a mailbox's first message that was passed over, and may yet be wanted.
    fn first_passed_over(&self, mailbox: &MailboxId) -> Result<Option<u64>>;

    /// Whether a stranger started a conversation, and the worker has not taken it up.
    fn is_request(&self, conversation: &PublicKey) -> Result<bool>;

    /// Whether a person's mail is a request, or would start one.
    fn is_stranger(&self, person: &Address) -> Result<bool>;

    fn is_blocked(&self, person: &PublicKey) -> Result<bool>;

    /// At most `count` of the people who are neither strangers nor blocked.
    fn acquaintances(&self, count: usize) -> Result<Vec<Address>>;

    fn is_in_group(&self, group: &PublicKey) -> Result<bool>;

    /// The number of a group's last post from before the worker was in it.
    fn posts_before_joining(&self, group: &PublicKey) -> Result<u64>;

    /// The key that reads the worker's own mailbox, with the lock that it is of.
    fn own_reader(&self) -> Result<Option<(SigningKey, Option<Known>)>>;

    /// The same for a group, with its record.
    fn group_reader(&self, group: &PublicKey) -> Result<Option<(SigningKey, Known)>>;

    /// The keys that open a group's posts, the latest first.
    fn group_keys(&self, group: &PublicKey) -> Result<Vec<MailboxKeys>>;

    /// How the letters that wait under `queue` leave, if that is a group.
    fn posting(&self, queue: &MailboxId) -> Result<Option<Posting>>;

    /// The request that posts those.
    fn post(&self, queue: &MailboxId, record: RecordId, items: Vec<Item>) -> Result<Op>;

    /// The keys that sign and endorse the worker's letters.
    fn signing_keys(&self) -> Result<DeviceKeys>;

    /// Whether the worker's move to the latest of those may not be in force.
    fn is_moving(&self) -> Result<bool>;

    /// Readies a lost letter to go again, by queueing whatever must follow it. Returns whether it may go.
    fn prepare_resend(&self, letter: &Listed) -> Result<bool>;

    /// Whether the worker has taken back or replaced all that a letter says, so that its loss is no failure.
    fn is_needless(&self, letter: &Listed) -> Result<bool>;

    /// Whether the worker has corrected or withdrawn the `message` that they would queue as `id`.
    fn is_superseded(&self, conversation: &PublicKey, id: MessageId, message: &Message) -> Result<bool>;

    /// Whether a message's author has taken it back.
    fn is_withdrawn(&self, row: Row) -> Result<bool>;

    /// Whether a letter says only what its conversation shows already.
    fn says_nothing_new(&self, conversation: &PublicKey, record: &Record) -> Result<bool>;

    /// The date that a sent letter keeps, if any, once its swarm has answered with the date `at`.
    fn date_to_keep(&self, record: &Record, at: WallTime, was_lost: bool) -> Result<Option<WallTime>>;

    /// The timer that a letter leaves with.
    fn timer_of(&self, row: Row, record: &Record) -> Result<Option<Timer>>;

    /// The receipts that ride in it.
    fn receipts_in(&self, row: Row, record: &Record) -> Result<Vec<Tally>>;

    /// Proof of a loss that a shard has yet to own to.
    fn unproved_loss(&self, shard: ShardId) -> Result<Option<Stub>>;

    /// Whether a letter is a roll call's order, which waits for no allowance.
    fn is_order(&self, letter: &Listed) -> Result<bool>;

    /// Queues whatever must go in place of a lost letter whose file has been deleted.
    fn stand_in_for(&self, letter: &Listed) -> Result<()>;

    /// [`Gate::prepare_resend`], for a lost notice.
    fn prepare_notice(&self, mailbox: &MailboxId, id: MessageId) -> Result<bool>;
}
