//! One device's dealings with one group's swarm: following the record, changing it, and putting it back.
//!
//! A [`Tracker`] says what to ask next, and is told each answer. What it cannot do itself it returns as [`Effect`]s.

mod ask;
mod exposed;
mod follow;
mod intents;
mod merging;
mod parting;
mod phase;
mod released;
mod reserve;
mod vouch;
mod wary;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use swarmpost_base::{SigningKey, WallTime};
use swarmpost_envelope::{Address, DeviceKeys};
use swarmpost_wire::held::Held;
use swarmpost_wire::keeping::Receipt;
use swarmpost_wire::mail::Era;
use swarmpost_wire::record::{Known, Put, RecordId, Shelves};

pub use intents::Decisions;
use parting::Parting;
use phase::Phase;
pub use phase::Standing;
pub use released::{ReleasedArchive, ReleasedParting, ReleasedTail, ReleasedTracker};
use vouch::Vouching;
pub use vouch::Word;

use crate::tree::{Start, start_of};
use crate::{
    Charter, Entry, Exposure, Group, Intent, IntentId, Lost, MembershipId, Outcome, Question, Rejection,
    Revoked, Secret, State, Step, Terms, Wish,
};

/// How often a device renews a record's lease, and repeats an invitation or a leave that has had no effect.
pub const REPEAT_AFTER: Duration = Duration::from_hours(7 * 24);
/// Whoever was once a member can send invitations that lead nowhere. Memberships that the worker has held do not count.
const OFFERS_MAX: usize = 4;

/// Whether `REPEAT_AFTER` has passed since `then`. A clock that was set back counts too.
pub fn is_time_to_repeat(then: WallTime, now: WallTime) -> bool {
    then.0.abs_diff(now.0) >= REPEAT_AFTER.as_millis() as u64
}

/// Why a group cannot go on until somebody else has connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Trouble {
    /// The swarm has no record, or too old a one, or lacks shelves.
    #[error("its swarm has lost the group's keys; they come back when a member who has them connects")]
    Lost,
    /// See [`crate::Shut::Unreadable`].
    #[error("the group's record cannot be read; it may need a newer Swarmpost")]
    Unreadable,
    /// The swarm takes no more records.
    #[error("its swarm has no room for another group")]
    NoRoom,
    /// The swarm lost a change of admins, and has since taken records under the admin key from before it.
    #[error(
        "its swarm went back to a time when a former admin could change it, and somebody has. It is not read until an admin puts that right, or you accept it as it stands with `group join`"
    )]
    FormerAdmin,
    /// The record has a leave note in the worker's name, which a signed-out device may have written.
    #[error("a device that you signed out has tried to leave it; you read on once an admin has connected")]
    FalseLeave,
}

/// What a member found in the last record that they opened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    /// That record, and the shelves to ask for.
    pub known: Known,
    /// What all members know.
    pub state: State,
    /// Whether they may change it.
    pub is_admin: bool,
    chore: Option<Chore>,
    membership: MembershipId,
    read: Secret,
    post: Option<Secret>,
}

/// A record that an admin's device makes unasked, and that other members may have to wait for. New variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Chore {
    /// The record needs a new admin secret, a roll, a mark, or a leaver's leaf emptied.
    Renew,
    /// It lacks steps that were lost. Nothing is posted meanwhile.
    Merge,
    /// Somebody who has left or been revoked, or a device that has been signed out, still has the key. Nothing is posted meanwhile.
    Rekey,
    /// The same, for a member who has chosen to post regardless.
    RekeyWaived,
    /// Only leavers have the key, so an ordinary member draws another before they post.
    DrawKey,
}

impl View {
    /// The key that fetches.
    pub fn read_key(&self) -> SigningKey {
        SigningKey::from_seed(self.read.0)
    }

    /// Whether they may post.
    pub fn may_post(&self) -> bool {
        self.post.is_some()
    }

    /// The key that signs sends, if they may post.
    pub fn post_key(&self) -> Option<SigningKey> {
        self.post.as_ref().map(|seed| SigningKey::from_seed(seed.0))
    }
}

/// The small part of what a device keeps for a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tracker {
    /// Those of the last record that was opened.
    pub terms: Terms,
    /// What the worker's list must hold.
    pub entry: Entry,
    phase: Phase,
    /// Absent until a record has been opened.
    pub view: Option<View>,
    /// The keys of posts, each with the number of the record that made it. The one in force is last.
    pub keys: Vec<(u32, Secret)>,
    /// Why it cannot go on.
    pub trouble: Option<Trouble>,
    /// People whose removal a swarm lost, and no admin has made again. Nothing is posted meanwhile.
    pub readmitted: Vec<Address>,
    queue: Queue,
    /// Memberships from invitations and other devices, not yet tried.
    offers: BTreeSet<MembershipId>,
    /// Present until a group that this worker made has a record: whether it is for announcements.
    founding: Option<bool>,
    fetch: Fetch,
    upload: Option<Upload>,
    oldest: u32,
    /// Every post that is yet to be stored gets this number or a higher one.
    next_post: Option<u64>,
    renewed_at: WallTime,
    shown_through: Option<u32>,
    vouching: Vouching,
}

/// What the archive's intents mean for posts and tasks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Queue {
    intents: u32,
    /// Whether one of them, or a question, shuts somebody out, so that later posts must wait for it.
    is_removing: bool,
}

/// What is wanted from the swarm.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Fetch {
    /// The record is asked for until an answer comes to a request that was made after the last doubt.
    doubts: u32,
    answered: u32,
    /// Shelves to fetch from the start.
    whole: Option<Shelves>,
    /// Whether this device has yet to hear at which posts the keys changed.
    awaits_turn: bool,
    /// Whether a record of this device has shut somebody out, and may have no mirror yet.
    awaits_mirror: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Upload {
    record: RecordId,
    base: u32,
    lacking: Shelves,
    piece: u16,
    reader: Secret,
    of: Uploaded,
}

/// New variants go at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Uploaded {
    /// The record that is held, to renew it or to put it back.
    Held,
    /// The archive's attempt, which ends these intents.
    Attempt(Vec<Outcome>),
    /// The archive's attempt, in place of the records of a former admin.
    Rival(Receipt),
}

impl Upload {
    fn awaits(&self, put: &Put) -> bool {
        self.record == put.record.id() && self.piece == put.piece
    }

    fn is_attempt(&self) -> bool {
        self.of != Uploaded::Held
    }

    fn carried(&self) -> Option<Vec<Outcome>> {
        match &self.of {
            Uploaded::Held => None,
            Uploaded::Attempt(carried) => Some(carried.clone()),
            Uploaded::Rival(_) => Some(Vec::new()),
        }
    }
}

/// The large part of what a device keeps for a group, which reading and posting do not need.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Archive {
    held: Held,
    attempt: Option<Held>,
    intents: Vec<Intent>,
    /// The intent that carries a released group's members over.
    moving: Option<IntentId>,
    /// Present if this device made the record by which the worker left.
    parting: Option<Parting>,
    lost: Lost,
    /// The swarm's earliest word that the record which is held, or else `receipted`, was in force.
    receipt: Option<Receipt>,
    /// When each intent was made, by the device's clock.
    queued_at: BTreeMap<IntentId, WallTime>,
    /// The admin keys of the last record that has a receipt, while the one that is held has none.
    receipted: Option<Held>,
}

impl Archive {
    /// The last record that was opened.
    pub fn held(&self) -> &Held {
        &self.held
    }

    /// The wishes that wait, in order.
    pub fn wishes(&self) -> impl Iterator<Item = &Wish> {
        self.intents.iter().map(|intent| &intent.wish)
    }

    /// Whether it is a record on which earlier releases could note no leave or sign-out, so that they posted word of those.
    pub fn predates_notes(&self) -> bool {
        crate::notes::predates_notes(&self.held)
    }

    /// The names of the intents that wait.
    pub fn intent_ids(&self) -> impl Iterator<Item = IntentId> {
        self.intents.iter().map(|intent| intent.id)
    }
}

/// An upload, cut into its pieces. That takes the whole archive, so a device keeps them in memory from one to the next.
#[derive(Default)]
pub struct Pieces {
    of: (RecordId, u32, Shelves),
    puts: Vec<Put>,
}

/// What a tracker needs for one step.
pub struct Context<'a, R> {
    /// The worker.
    pub me: &'a DeviceKeys,
    /// The keys that people have moved to. Whoever may not post needs only their own.
    pub keys: &'a crate::LatestKeys,
    /// Whom the worker's organisation has revoked.
    pub revoked: &'a dyn Revoked,
    /// What members on 0.6.0 have posted in place of notes.
    pub posted: &'a crate::PostedNotes,
    /// What the worker has chosen to post in spite of.
    pub waived: &'a mut BTreeSet<Exposure>,
    /// The rest of its state.
    pub archive: &'a mut Archive,
    /// Those of its last upload.
    pub pieces: &'a mut Pieces,
    /// What it has asked the worker, and been told.
    pub decisions: &'a mut Decisions,
    /// The device's clock, which only says when to repeat something, or to ask again.
    pub now: WallTime,
    /// Whether the group is not to be told of the worker's sign-out.
    pub hides_sign_out: bool,
    /// Whether posts of the worker's wait for the group.
    pub has_posts: bool,
    /// Whether a post has renewed the record's lease within [`REPEAT_AFTER`]. It need be right only when a renewal is due.
    pub has_recent_post: bool,
    /// Whether the worker has had other devices, or may have.
    pub has_other_devices: bool,
    /// The intents that were waiting when the device's store was last copied.
    pub inherited: &'a BTreeSet<IntentId>,
    /// For new keys.
    pub random: &'a mut R,
    /// Where it leaves what it cannot do itself.
    pub effects: Vec<Effect>,
}

/// Something for the device to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Tell someone of their membership, until they answer.
    Invite(Address, MembershipId),
    /// The same, unasked, after a loss.
    InviteAgain(Address, MembershipId),
    /// Repeat, if it goes unanswered, an invitation that another of the worker's devices had to send.
    AwaitAnswer(Address, MembershipId),
    /// Stop telling these people, whom the worker has removed.
    Uninvite(Vec<Address>),
    /// Ask these admins to end a membership.
    Leave(Vec<Address>, MembershipId),
    /// Find out, before the next record, whether somebody who has left by a note had signed devices out.
    CheckLeaver(Address),
    /// Read the lock of a member whose sign-out note is news. Nothing is posted meanwhile.
    CheckSignOut(Address),
    /// Give another admin the worker's word that the record lacks nothing which they know of, in this era.
    Vouch(Address, Era),
    /// Show a change that is in force.
    Show(Step),
    /// Say that a change of this worker's will not be made.
    Rejected(Rejection),
    /// Say that a change of this worker's waits for their answer.
    Held(Question),
    /// Say that the swarm lost changes, and that others have taken their place.
    Forked,
    /// Say that a former admin's changes are undone. That shows no loss.
    Overruled,
}

/// A request to a group's mailbox.
#[derive(Clone, Debug)]
pub enum Ask {
    /// A `GetRecord`, with the number of the last doubt that its answer settles.
    Get(Known, u32),
    /// A `PutRecord`, with the key that signs its onion. A new record has the era that it is made in.
    Put(Box<Put>, SigningKey, Option<Era>),
    /// A `PutRival`, with that key.
    PutRival(Box<Put>, SigningKey, Receipt),
}

impl Tracker {
    /// A group that the worker has heard of, and has no membership in yet.
    pub fn new(charter: Charter, name: &str, standing: Standing, renewed_at: WallTime) -> Self {
        let name = name[..name.floor_char_boundary(crate::NAME_BYTES_MAX)].to_owned();
        Self {
            entry: Entry { charter, name, memberships: BTreeSet::new(), left: BTreeSet::new() },
            terms: Terms::default(),
            phase: Phase::new(standing),
            view: None,
            keys: Vec::new(),
            trouble: None,
            readmitted: Vec::new(),
            queue: Queue::default(),
            offers: BTreeSet::new(),
            founding: None,
            fetch: Fetch::default(),
            upload: None,
            oldest: 0,
            next_post: None,
            renewed_at,
            shown_through: None,
            vouching: Vouching::default(),
        }
    }

    /// Has the founder's device make the first record, unless the swarm has one.
    pub fn found(&mut self, announce: bool) {
        self.founding = self.view.is_none().then_some(announce);
        self.offer(MembershipId::FIRST);
        self.doubt();
    }

    /// The same for a released group. `version` orders what different devices know of its `members`.
    pub fn carry_over(&mut self, cx: &mut Context<impl CryptoRng>, version: IntentId, members: Vec<Address>) {
        self.found(false);
        cx.archive.moving = Some(version);
        self.want(cx, version, Wish::Add(members));
        cx.archive.intents.rotate_right(1);
    }

    /// Whether the worker made the group, and it has no record yet.
    pub fn is_founding(&self) -> bool {
        self.founding.is_some()
    }

    /// Hears that the worker may have this membership. Returns whether that has pushed out another, which is left untried.
    pub fn offer(&mut self, membership: MembershipId) -> bool {
        // After a swarm's loss, even a membership that the worker has had before may be given anew.
        if !self.entry.left.contains(&membership) && self.offers.insert(membership) {
            self.doubt();
        }
        let unproven = Vec::from_iter(self.offers.difference(&self.entry.memberships).copied());
        // The highest are the ones that no record disproves.
        let dropped =
            unproven.iter().rfind(|&&other| other != membership).filter(|_| unproven.len() > OFFERS_MAX);
        dropped.is_some_and(|dropped| self.offers.remove(dropped))
    }

    /// Hears what another of the worker's devices knows.
    pub fn merge(&mut self, other: &Entry) {
        let Entry { memberships, left, .. } = self.entry.clone();
        self.entry.merge(other);
        for membership in other.memberships.intersection(&self.entry.memberships.clone()) {
            if !other.left.contains(membership) && (self.view.is_none() || !memberships.contains(membership))
            {
                self.offer(*membership);
            }
        }
        self.offers.retain(|membership| !other.left.contains(membership));
        let has_membership =
            self.view.as_ref().is_some_and(|view| !self.entry.left.contains(&view.membership));
        if left != self.entry.left && !has_membership && self.offers.is_empty() && self.is_in() {
            self.phase = Phase::Leaving { is_new: self.phase.is_leave_new() };
        }
        if let Phase::Out { through, .. } = self.phase
            && self.has_left()
        {
            self.phase = Phase::Out { has_left: true, through };
        }
    }

    /// Has the record fetched again.
    pub fn doubt(&mut self) {
        self.fetch.doubts = self.fetch.doubts.wrapping_add(1);
    }

    /// Reads no further until the swarm has said at which posts its records came into force.
    pub fn await_turns(&mut self) {
        self.fetch.awaits_turn = true;
        self.doubt();
    }

    /// Whether the device cannot tell yet if the worker is in: it has heard of a membership, and has not tried it.
    pub fn is_unsure(&self) -> bool {
        self.standing() != Standing::Invited
            && !self.offers.is_empty()
            && self.is_in_doubt()
            && self.trouble.is_none()
            && self.reading().is_none()
    }

    /// Whether an invitation is being tried against the record. Only after that is its membership in the entry.
    pub fn is_trying_offer(&self) -> bool {
        self.standing() != Standing::Invited
            && !self.offers.is_subset(&self.entry.memberships)
            && self.is_in_doubt()
            && self.trouble.is_none()
    }

    /// Whether the record is to be fetched.
    pub fn is_in_doubt(&self) -> bool {
        self.fetch.doubts != self.fetch.answered || self.fetch.whole.is_some()
    }

    /// Whether it has asked all that it can, and waits for somebody else.
    pub fn is_stuck(&self) -> bool {
        self.trouble.is_some() && self.fetch.doubts == self.fetch.answered
    }

    /// Whether there may be posts that cannot be fetched until its swarm has answered: it has yet to open the record, or
    /// to put it back.
    pub fn holds_up_reading(&self) -> bool {
        self.may_have_mail() && self.reading().is_none() && self.trouble.is_none()
    }

    /// Whether posts may wait for the worker, whether or not they can be read just now.
    pub fn may_have_mail(&self) -> bool {
        (matches!(self.standing(), Standing::Member | Standing::Leaving) || self.is_unsure())
            && self.founding.is_none()
    }

    /// How many of the worker's changes are not yet in force. Leaving counts until the admins are to be told.
    pub fn changes_waiting(&self) -> u32 {
        self.queue.intents + u32::from(self.is_leave_waiting()) + u32::from(self.awaits_mirror())
    }

    /// Whether a change that waits shuts somebody out.
    pub fn is_removing(&self) -> bool {
        self.queue.is_removing
    }

    /// Whether a removal is in force, and not yet done, since the loss of one swarm would undo it.
    pub fn awaits_mirror(&self) -> bool {
        self.fetch.awaits_mirror
    }

    /// Whether the worker has asked to leave, and that is neither an intent nor a notice yet, or its leave note is still to go.
    pub fn is_leave_waiting(&self) -> bool {
        match &self.phase {
            Phase::Leaving { .. } => true,
            Phase::Left { told, .. } => self.is_in_doubt() && told.is_empty() || self.may_write_note(),
            _ => false,
        }
    }

    /// The view by which to fetch posts, unless a fetch would be answered with the record again.
    pub fn reading(&self) -> Option<&View> {
        let is_putting_back = self.upload.as_ref().is_some_and(|upload| {
            !upload.is_attempt()
                && (upload.base < upload.record.number || upload.lacking != Shelves::default())
        });
        let is_stuck =
            self.trouble.is_some() || self.fetch.whole.is_some() || is_putting_back || self.fetch.awaits_turn;
        self.view
            .as_ref()
            .filter(|_| matches!(self.standing(), Standing::Member | Standing::Leaving) && !is_stuck)
    }

    /// The view by which to post, unless the swarm would refuse, or somebody who should not could read.
    pub fn posting(&self) -> Option<&View> {
        let may_leak = self.queue.is_removing || !self.readmitted.is_empty() || self.awaits_admins();
        self.reading().filter(|view| {
            !self.is_in_doubt()
                && !may_leak
                && !matches!(view.chore, Some(Chore::Merge | Chore::Rekey | Chore::DrawKey))
        })
    }

    /// Whether posts wait for an admin to change a key that somebody has who is out.
    pub fn awaits_new_key(&self) -> bool {
        let is_owed = |chore| chore == Chore::Rekey || chore == Chore::DrawKey && !self.draws_key();
        self.view.as_ref().is_some_and(|view| !view.is_admin && view.chore.is_some_and(is_owed))
    }

    /// Whether posts wait for an admin, for any reason.
    pub fn waits_for_admin(&self) -> bool {
        self.awaits_admins() || self.awaits_new_key()
    }

    /// How many posts are known to have been stored before the worker joined.
    pub fn posts_before_joining(&self, archive: &Archive) -> u64 {
        let start = self.view.as_ref().and_then(|view| start_of(archive.held.slots(), view.membership.leaf));
        start
            .filter(|start| *start == Start::new(start.first, self.era()))
            .map_or(0, |start| start.first.saturating_sub(1))
    }

    /// The group at the last record that was opened.
    pub fn group(&self, archive: &Archive, me: &DeviceKeys) -> Option<Group> {
        Group::open(self.entry.charter.mailbox, archive.held.clone(), me, self.view.as_ref()?.membership.leaf)
            .ok()
    }
}
