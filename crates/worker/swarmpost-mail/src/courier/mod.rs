//! What a device gives a courier to ask, and what it makes of the answers. `docs/protocol/courier.md` explains it.
//!
//! The engine seals the requests and opens the replies. Mail leaves and arrives by the outbox and the cursors, as on a link.

mod answers;
mod files;
mod former_keys;
mod pages;
mod reads;
mod records;
mod sends;
mod sign_outs;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{Extras, MailboxId, SigningKey, WallTime};
use swarmpost_group::Books;
use swarmpost_map::{EpochName, Map};
use swarmpost_store::Setting;
use swarmpost_wire::mail::{Cursor, Request};
use swarmpost_wire::record::Known;

pub use self::answers::{Answer, Opened, Unseal};
pub use self::reads::{MEBIBYTES_DEFAULT, MEBIBYTES_RANGE};
use self::records::RecordErrand;
use self::sends::Sent;
use crate::jobs::TaskName;
use crate::social::{AnswerState, InputError};
use crate::table::{Kind, Table};
use crate::{Error, Result, Tx};

/// By name.
const TRIPS: Table<Trip> = Table::new(Kind::CourierTrip);
const STATE: Setting<State> = Setting::new("state of the courier");
/// A file that is older than this, or than so many others, no longer opens.
const TRIP_LIFE: Duration = Duration::from_hours(60 * 24);
const TRIPS_MAX: usize = 32;

/// Why a courier's file was turned down. Nothing was changed.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum CourierError {
    #[error("that is not a courier's file")]
    NotAFile,
    #[error("that file is damaged or cut short; copy it again")]
    Damaged,
    #[error("that file has not been carried yet; give it to the driver")]
    NotCarried,
    #[error("that file has been carried already; give it back to the worker who packed it")]
    Carried,
    #[error("that file was packed on another device, or too long ago")]
    NotOurs,
    #[error("that file is from another network")]
    OtherNetwork,
    #[error("that file is from another release of Swarmpost; both devices need the same one")]
    OtherRelease,
    #[error("the files are no longer being carried; start again, and it goes on where it stopped")]
    Stopped,
}

impl From<CourierError> for Error {
    fn from(error: CourierError) -> Self {
        InputError::Courier(error).into()
    }
}

/// Names one packed file, and the file that comes back for it.
pub type FileName = [u8; 16];

/// When a courier sends an onion: after all those of the stages before, from all files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Texts and parts.
    Sends,
    /// The heads of files.
    LateSends,
    /// Reads, which thus find what the same trip has brought.
    Reads,
}

/// A request to be sealed.
pub struct Order {
    /// What to ask.
    pub request: Request,
    /// What goes with it.
    pub extras: Extras,
    /// The key that signs its onion.
    pub key: Option<SigningKey>,
    /// When to ask.
    pub stage: Stage,
    errand: Errand,
}

/// What a file is to hold.
#[derive(Default)]
pub struct Plan {
    /// Its requests.
    pub orders: Vec<Order>,
    /// How many messages those send.
    pub messages: u64,
    /// And how many replies to roll calls.
    pub answers: u64,
    /// How many messages must wait for a later file.
    pub left: u64,
    /// See [`Delay::needs_link`]. They are not among those.
    pub needs_link: u64,
    briefings: BTreeMap<MailboxId, Briefing>,
}

/// What an answer is for.
#[derive(Serialize, Deserialize)]
enum Errand {
    /// A dummy read. Nothing follows from its answer.
    Nothing,
    /// Only a refusal counts, since the next file has all the parts again.
    Parts {
        queue: MailboxId,
        first: Sent,
    },
    Heads {
        queue: MailboxId,
        mailbox: MailboxId,
        checked: EpochName,
        heads: Vec<Sent>,
    },
    Reply {
        name: TaskName,
        mailbox: MailboxId,
        checked: EpochName,
    },
    Mailbox {
        mailbox: MailboxId,
        known: Option<Known>,
        cursor: Cursor,
        /// The seed of the read key, until the read has been answered. The device may have another key by then.
        key: Option<[u8; 32]>,
    },
    Record(RecordErrand),
}

impl Errand {
    /// The mailbox whose mail it asks for, and from where.
    fn read(&self) -> Option<(MailboxId, Cursor)> {
        match self {
            Self::Mailbox { mailbox, cursor, .. } => Some((*mailbox, *cursor)),
            Self::Record(record) => Some((record.new_group()?, Cursor::default())),
            _ => None,
        }
    }
}

/// An onion whose replies may still come.
#[derive(Serialize, Deserialize)]
struct Asked {
    errand: Errand,
    /// What opens them.
    keys: Vec<u8>,
    /// A read of mail stays open even so, since another driver may have made it at another time.
    is_answered: bool,
}

/// A file that has been packed.
#[derive(Serialize, Deserialize)]
struct Trip {
    name: FileName,
    packed_at: WallTime,
    /// One for each onion, until nothing more can come of it.
    errands: Vec<Option<Asked>>,
    /// The posts whose news it asks for.
    briefings: BTreeMap<MailboxId, Briefing>,
}

/// A group's posts up to a place, for which these books were asked after they were written.
#[derive(Clone, Serialize, Deserialize)]
struct Briefing {
    through: i64,
    books: Books,
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    /// The last sync as a courier left it. Any other has come by a link since.
    last_sync: Option<WallTime>,
    /// The last that came by a link before that.
    linked_at: Option<WallTime>,
    /// When a courier last brought a map.
    map_at: Option<WallTime>,
    /// About how much the next read of each mailbox will bring.
    bytes: BTreeMap<MailboxId, u64>,
    /// The posts whose news has come.
    briefed: BTreeMap<MailboxId, Briefing>,
    /// The names of the files that may come back, oldest first.
    trips: Vec<FileName>,
    /// The names under which groups' records are kept as those files had them.
    records: BTreeSet<String>,
}

/// How far behind a device is that has had no link since it last used a courier. The field names are JSON's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    /// All mail that was saved for it before this has come, in its own mailbox and in every group.
    pub complete_to: Option<WallTime>,
    /// When the oldest message or answer to a roll call was written that no swarm has confirmed.
    pub unconfirmed_since: Option<WallTime>,
    /// How many of those are answers to roll calls.
    pub answers_unsaved: u64,
    /// How many are posts that no file will take, since this device must first change their group.
    pub needs_link: u64,
}

/// The engine's way to couriers' requests.
#[derive(Clone, Copy)]
pub struct Courier<'a>(&'a Tx<'a>);

impl Tx<'_> {
    /// The way to them.
    pub fn courier(&self) -> Courier<'_> {
        Courier(self)
    }
}

impl Courier<'_> {
    /// What the next file asks, such that about so many `mebibytes` come back. All the mail in it is unknown from now on.
    pub fn plan(self, map: Option<&Map>, mebibytes: u32) -> Result<Plan> {
        let (tx, mut plan, state) = (self.0, Plan::default(), self.state()?);
        let mebibytes = mebibytes.clamp(*MEBIBYTES_RANGE.start(), *MEBIBYTES_RANGE.end()) as usize;
        if let Some(map) = map {
            self.plan_sends(map, &state, mebibytes << 20, &mut plan)?;
            self.plan_reads(map, &state, mebibytes, &mut plan)?;
        }
        plan.needs_link = self.count_needing_link()?;
        // A browser that lacks its codecs cannot prepare a photo.
        let unprepared = tx.unqueued()?.iter().filter(|it| it.problem.is_none()).count() as u64;
        plan.left = tx.db.outbox().count_new()?.saturating_sub(plan.messages + plan.needs_link) + unprepared;
        Ok(plan)
    }

    /// Keeps what the file of a `plan` needs when it comes back, with the `keys` to each order's replies.
    pub fn keep(self, name: FileName, plan: Plan, keys: Vec<Vec<u8>>) -> Result<()> {
        let (tx, mut state) = (self.0, self.state()?);
        if state.trips.is_empty() {
            // Those of an earlier release can no longer come back.
            TRIPS.clear(tx)?;
        }
        let asked =
            |(order, keys): (Order, _)| Some(Asked { errand: order.errand, keys, is_answered: false });
        let errands = plan.orders.into_iter().zip(keys).map(asked).collect();
        TRIPS.put(tx, &name, &Trip { name, packed_at: tx.wall(), errands, briefings: plan.briefings })?;
        state.trips.push(name);
        while let [oldest, _, ..] = state.trips[..]
            && (state.trips.len() > TRIPS_MAX
                || TRIPS.get(tx, &oldest)?.is_none_or(|trip| tx.wall() - trip.packed_at > TRIP_LIFE))
        {
            TRIPS.remove(tx, &state.trips.remove(0))?;
        }
        self.tend_records(&mut state)?;
        tx.set_setting(STATE, &state)
    }

    /// The keys to the replies of each onion in a file, unless those have been taken.
    pub fn keys(self, name: &FileName) -> Result<Vec<Option<Vec<u8>>>> {
        let trip = TRIPS.get(self.0, name)?.ok_or(CourierError::NotOurs)?;
        Ok(trip.errands.into_iter().map(|asked| Some(asked?.keys)).collect())
    }

    /// Whether a file is one of this device's, and may still come back.
    pub fn has_packed(self, name: &FileName) -> Result<bool> {
        Ok(self.state()?.trips.contains(name))
    }

    /// When the device's map was last known to be the newest.
    pub fn map_date(self) -> Result<Option<WallTime>> {
        self.state().map(|state| state.linked_at.max(state.map_at))
    }

    /// `None` unless the device has used a courier since it last had a link.
    pub fn delay(self) -> Result<Option<Delay>> {
        self.is_in_use()?.then(|| self.present_delay()).transpose()
    }

    pub(crate) fn is_in_use(self) -> Result<bool> {
        let last_sync = self.0.last_sync()?;
        Ok(self.0.setting(STATE)?.is_some_and(|state| state.last_sync == last_sync))
    }

    fn present_delay(self) -> Result<Delay> {
        let tx = self.0;
        // A restored device does not know its groups until it has read its list.
        let mut complete_to = (!tx.groups().is_list_unread()?).then_some(WallTime(u64::MAX));
        let read = tx.db.mailboxes().reading()?.into_iter().map(|one| one.name);
        for mailbox in read.chain(tx.groups().with_mail()?).chain([tx.identity().mailbox()]) {
            complete_to = complete_to.min(tx.incoming().complete_to(&mailbox)?);
        }
        let oldest = tx.db.outbox().rows(1)?.pop().map_or(Ok(None), |row| tx.intact(row))?;
        let answers = tx.safety_calls().list()?.into_iter().filter_map(|call| call.answer);
        let unsaved = answers.filter(|it| !matches!(it.state, AnswerState::Saved | AnswerState::Withheld));
        Ok(Delay {
            complete_to,
            unconfirmed_since: unsaved.map(|it| it.answered_at).chain(oldest.map(|it| it.written_at)).min(),
            answers_unsaved: tx.safety_calls().owed()?.len() as u64,
            needs_link: self.count_needing_link()?,
        })
    }

    fn count_needing_link(self) -> Result<u64> {
        let (tx, mut count) = (self.0, 0);
        for queue in tx.outgoing().mailboxes()? {
            if tx.groups().needs_link(&queue.0)? {
                count += tx.db.outbox().never_saved_for(&queue)?.len() as u64;
            }
        }
        Ok(count)
    }

    fn state(self) -> Result<State> {
        let (mut state, last_sync) = (self.0.setting(STATE)?.unwrap_or_default(), self.0.last_sync()?);
        if state.last_sync != last_sync {
            (state.last_sync, state.linked_at) = (last_sync, last_sync);
            state.bytes.clear();
        }
        Ok(state)
    }
}
