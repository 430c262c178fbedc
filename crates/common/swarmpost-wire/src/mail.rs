//! What a worker asks of a swarm member, and what it is told. No relay can read any of it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::limits::{BATCH_ITEMS_MAX, HEAD_BYTES_MAX, MESSAGE_BYTES_MAX, PART_BYTES_MAX, PARTS_MAX};
use swarmpost_base::padding::stored_len;
use swarmpost_base::{Extra, MailboxId, MessageId, NodeId, WallTime, codec};

use crate::held::RecordError;
use crate::keeping::Receipt;
use crate::lock::Lock;
use crate::record::{Known, Put, RecordId, RecordPage};

/// In a fetch: asks for a [`Reply::Marks`] of any backlog that it leaves, and for that backlog on a branch of the circuit.
pub const MARKED: Extra<Marked> = Extra::new(16);
/// In a fetch for [`Span::Before`]: leaves out the items up to this number too. Pages then come as [`Reply::Unmarked`].
pub const SKIP_THROUGH: Extra<u64> = Extra::new(17);
/// With [`Op::Parts`]: for each range, where its first part is cut off, if it is.
pub const PART_ENDS: Extra<Vec<Option<u16>>> = Extra::new(24);
/// With a page, once that is not [`Room::Enough`]: [`Page::room`].
pub const ROOM: Extra<Room> = Extra::new(26);
/// With a send that has met [`Refusal::MailboxFull`]: it is the answer to a roll call, which no quota keeps out.
pub const ANSWER: Extra<()> = Extra::new(40);
/// With a fetch that a timer started, so that nobody expects it to find what was saved in the last two seconds.
pub const ROUTINE: Extra<()> = Extra::new(53);

/// One onion's request. It names one mailbox.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The mailbox.
    pub mailbox: MailboxId,
    /// What to do with it.
    pub op: Op,
}

impl Request {
    /// Checks all that can be checked without the mailbox's contents.
    pub fn check(&self) -> Result<(), Refusal> {
        let is_batch = |len| (1..=BATCH_ITEMS_MAX).contains(&len);
        let valid = match &self.op {
            Op::Send(items) | Op::PostIn { items, .. } => {
                is_batch(items.len()) && items.iter().all(Item::is_valid)
            }
            Op::Probe(items) => is_batch(items.len()),
            Op::Retired => false,
            Op::Find(heads) => is_batch(heads.len()),
            Op::Parts(ranges) => is_batch(ranges.len()) && ranges.iter().all(PartRange::is_valid),
            Op::Fetch(Fetch { cursor, follow, span: Span::Before(held), .. }) => {
                !follow && cursor.number < held.after && held.after < held.through.number
            }
            Op::Fetch(_) | Op::GetRecord(_) | Op::GetRecordFrom(..) => true,
            Op::PutRecord(put) | Op::PutIn(_, put) | Op::PutRival(_, put) => put.is_valid(),
            Op::Lock(offer) => offer.fits(),
            Op::Drop { through, cursor } => *through <= cursor.number,
        };
        if valid { Ok(()) } else { Err(Refusal::Malformed) }
    }
}

/// What can be asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Stores items in the order given; none is stored after one that is refused. Answered by [`Reply::Sent`].
    Send(Vec<Item>),
    /// Asks which items are saved already. Answered by [`Reply::Probed`].
    Probe(Vec<ItemId>),
    /// Reads the main lane. Answered by [`Reply::Page`]s. Owner only.
    Fetch(Fetch),
    /// Reads parts by name. Answered by one [`Reply::Part`] for each, in the order asked. Owner only.
    Parts(Vec<PartRange>),
    /// Drops main-lane mail, with its parts. Answered by [`Reply::Dropped`]. Owner only.
    Drop {
        /// The number of the last item to go.
        through: u64,
        /// The reader's cursor, at or past `through`. It shows that the reader has seen this history's items.
        cursor: Cursor,
    },
    /// Keeps the number of a request that is no longer taken.
    Retired,
    /// Reads the mailbox's record. Answered by [`Reply::Record`]s.
    GetRecord(Known),
    /// Changes or renews the record, in an onion signed by the put's read key. Answered by [`Reply::RecordPut`].
    PutRecord(Box<Put>),
    /// A send to a mailbox with a record, in an onion signed by its posting key. Answered by [`Reply::Sent`].
    /// It is refused if the swarm has had a loss which its sender has not heard of.
    PostIn {
        /// The swarm's era, as far as the sender knows.
        era: Era,
        /// The record that the items were sealed for.
        record: RecordId,
        /// Whether that must be the one in force. Otherwise an ancestor with the same posting key will do.
        is_exact: bool,
        /// The [prints](swarmpost_map::book_print) of the books in its author's map. It is stale if the swarm's map has another.
        books: Option<Vec<[u8; 4]>>,
        /// As for [`Op::Send`].
        items: Vec<Item>,
    },
    /// An [`Op::PutRecord`] that is refused likewise.
    PutIn(Era, Box<Put>),
    /// An [`Op::GetRecord`] without the slots before this shelf and index, which the reader has from an answer that was cut.
    GetRecordFrom(Known, (u8, u32)),
    /// Asks what the mailbox holds of some files, before their parts are sent. Answered by [`Reply::Found`].
    Find(Vec<Sought>),
    /// A piece of a whole record that was in force before a loss, in place of a disputed one. Otherwise as [`Op::PutRecord`].
    PutRival(Receipt, Box<Put>),
    /// Merges this into the lock on a person's mailbox. Anyone may ask. Answered by [`Reply::RecordPut`], whatever came of it.
    Lock(Box<Lock>),
}

impl Op {
    /// Whether any member answers it from its own copy. All else goes to the shard's leader.
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Fetch(_) | Self::Parts(_) | Self::GetRecord(_) | Self::GetRecordFrom(..))
    }

    /// Whether the onion must be signed with the mailbox's key. With a record, reads take its read key instead, and a drop
    /// its admin key.
    pub fn is_owner_only(&self) -> bool {
        matches!(self, Self::Fetch(_) | Self::Parts(_) | Self::Drop { .. })
    }
}

/// A mailbox's two sequences.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Small messages, and the heads of large ones.
    #[default]
    Main,
    /// The parts of large messages.
    Bulk,
}

/// One stored unit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// The message that it is, or belongs to.
    pub id: MessageId,
    /// Which piece of that message.
    pub kind: ItemKind,
    /// Sealed end to end, and of a padded length.
    pub body: Bytes,
}

impl Item {
    /// The name under which it is stored once.
    pub fn item_id(&self) -> ItemId {
        ItemId::new(self.id, self.kind)
    }

    fn is_valid(&self) -> bool {
        let len = self.body.len();
        len == stored_len(len)
            && match self.kind {
                ItemKind::Head { parts } | ItemKind::LabelledHead { parts } => {
                    parts <= PARTS_MAX && len <= HEAD_BYTES_MAX
                }
                ItemKind::Part { index } => index < PARTS_MAX && len <= PART_BYTES_MAX,
            }
    }
}

/// Which piece of a message an item is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ItemKind {
    /// Goes in the main lane.
    Head {
        /// How many parts must be stored before it; 0 for a small message.
        parts: u16,
    },
    /// Goes in the bulk lane.
    Part {
        /// Its place in the message, from 0.
        index: u16,
    },
    /// In a request only: a head that is stored unless the mailbox has another under its label. See [`Refusal::IdTaken`].
    LabelledHead {
        /// As for [`ItemKind::Head`].
        parts: u16,
    },
}

impl ItemKind {
    /// The lane that holds such items.
    pub fn lane(self) -> Lane {
        match self {
            Self::Head { .. } | Self::LabelledHead { .. } => Lane::Main,
            Self::Part { .. } => Lane::Bulk,
        }
    }
}

/// Names an item within its mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ItemId {
    /// The message.
    pub id: MessageId,
    /// The part, or `None` for the head.
    pub part: Option<u16>,
}

impl ItemId {
    /// The name of one piece of message `id`.
    pub fn new(id: MessageId, kind: ItemKind) -> Self {
        let part = match kind {
            ItemKind::Head { .. } | ItemKind::LabelledHead { .. } => None,
            ItemKind::Part { index } => Some(index),
        };
        Self { id, part }
    }
}

/// A head that [`Op::Find`] asks after.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sought {
    /// Its ID.
    pub id: MessageId,
    /// Whether the first head under its label will do, if it is not there itself.
    pub is_labelled: bool,
}

/// A head that is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// Its ID.
    pub id: MessageId,
    /// Whether the owner has dropped it. Nothing is stored under that ID again until it expires.
    pub is_dropped: bool,
}

/// Consecutive parts of one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartRange {
    /// The message.
    pub id: MessageId,
    /// The first part wanted.
    pub first: u16,
    /// How many.
    pub count: u16,
    /// How much of the first part the reader already has. Its body is sent from there on.
    pub skip_bytes: u16,
}

impl PartRange {
    /// Whether it names some parts, and none that cannot be.
    pub fn is_valid(&self) -> bool {
        self.count > 0 && self.first.checked_add(self.count).is_some_and(|end| end <= PARTS_MAX)
    }
}

/// Bytes that a leader drew for one item: see [`Tag::dated`]. Equal tags mean the same item, and the same items before it.
///
/// Items that were stored before there were tags have the default, all zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag(pub [u8; 8]);

/// Random bytes that a shard drew when its operator last accepted a loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LossMark(pub [u8; 8]);

/// The time between two of a shard's losses. The default is that before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    /// The start of the history of maps. A restore of every node begins a new one.
    pub maps: u64,
    /// The shard's mark.
    pub loss: Option<LossMark>,
}

impl Era {
    /// Whether a swarm in this era has had no loss that somebody who names `known` has yet to hear of.
    pub fn is_known_in(self, known: Self) -> bool {
        self.maps <= known.maps && self.loss == known.loss
    }
}

/// A place in one lane of one mailbox. It is valid at any member that has the same history. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The number of the last item passed. Items are numbered from 1, without gaps.
    pub number: u64,
    /// That item's tag. It is not looked at once the item is gone.
    pub tag: Tag,
}

impl Cursor {
    /// The cursor just after item `number`, which was stored before there were tags.
    pub fn untagged(number: u64) -> Self {
        Self { number, tag: Tag::default() }
    }
}

/// The one lane that can be fetched. Parts are asked for by name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchedLane {
    /// See [`Lane::Main`].
    #[default]
    Main,
}

/// A read of the main lane. The default reads all of it, once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    /// Its byte on the wire.
    pub lane: FetchedLane,
    /// Where to resume.
    pub cursor: Cursor,
    /// Ends the stream after this many items.
    pub limit: Option<u32>,
    /// Keeps the stream open at the end, and pushes new mail.
    pub follow: bool,
    /// Which of the items after the cursor are wanted.
    pub span: Span,
    /// The mailbox's record. Once it is not the one in force, [`Reply::Record`]s end the stream.
    pub record: Option<Known>,
}

/// Which items a [`Fetch`] is for. Two of them, side by side, bring the newest mail before the backlog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Span {
    /// All of them.
    #[default]
    All,
    /// At most so many of the lane's last items, and all that come later.
    Newest(u32),
    /// Those before some that the reader holds. The stream ends there, and never claims the lane's end.
    Before(Range),
    /// As [`Span::Newest`], and next after those last items, some of those just behind them.
    Latest {
        /// How many go first.
        count: u16,
        /// The most that those behind them may come to. The nearest go first, so that `count` needs no margin.
        behind_bytes: u32,
    },
}

/// Which marks a [`Fetch`] wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marked {
    /// Those of at most so many of the backlog's last items.
    pub count: u16,
    /// Replaces that of [`Span::Latest`] if a backlog is left either way.
    pub behind_bytes: u32,
    /// The size of the branch's frames as the guard sees them: 2, 4, 8 or 16.
    pub frame_kibibytes: u8,
}

/// The end of a backlog, which follows on a branch of the circuit. Its frames depend only on what the member holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// The number just before the first item.
    pub after: u64,
    /// For each frame, the [`MessageId::mark`] of each item on the pages that begin in it.
    pub frames: Vec<Vec<[u8; 6]>>,
}

impl Marks {
    /// The most items in all.
    pub const ITEMS_MAX: u16 = 4096;
}

/// A page without the marks that its reader has, so that those cost nothing in the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unmarked {
    /// Without its items.
    page: Page,
    /// The start of each ID, and for a head without parts its length in steps, if that fits. Otherwise 0.
    items: Vec<([u8; 10], u8)>,
    /// The kind and length of each of those others.
    others: Vec<(ItemKind, usize)>,
    /// End to end.
    bodies: Bytes,
}

impl Unmarked {
    const PLAIN: ItemKind = ItemKind::Head { parts: 0 };
    /// Every [stored length](stored_len) is a multiple of this.
    const STEP_BYTES: usize = 64;

    /// Takes the marks out.
    pub fn of(page: &Page) -> Self {
        let (mut items, mut others) = (Vec::with_capacity(page.items.len()), Vec::new());
        let mut bodies = Vec::with_capacity(page.items.iter().map(|item| item.body.len()).sum());
        for Item { id, kind, body } in &page.items {
            let is_usual = *kind == Self::PLAIN && body.len() % Self::STEP_BYTES == 0;
            let steps = u8::try_from(body.len() / Self::STEP_BYTES).ok().filter(|_| is_usual).unwrap_or(0);
            items.push((*id.0.first_chunk().expect("an ID has 16 bytes"), steps));
            others.extend((steps == 0).then_some((*kind, body.len())));
            bodies.extend_from_slice(body);
        }
        let page = Page { items: Vec::new(), saved_at: Vec::new(), handed_over: Vec::new(), ..*page };
        Self { page, items, others, bodies: bodies.into() }
    }

    /// Puts them back, if `mark_of` knows each item's number.
    pub fn with_marks(&self, mark_of: impl Fn(u64) -> Option<[u8; 6]>) -> Option<Page> {
        let before = self.page.after.checked_add(self.page.gone())?;
        let (mut others, mut bodies) = (self.others.iter(), self.bodies.clone());
        let items = (1..).zip(&self.items).map(|(place, &(start, steps))| {
            let id = [&start[..], &mark_of(before.checked_add(place)?)?].concat().try_into().ok()?;
            let (kind, len) = if steps == 0 {
                *others.next()?
            } else {
                (Self::PLAIN, usize::from(steps) * Self::STEP_BYTES)
            };
            (len <= bodies.len()).then(|| Item { id: MessageId(id), kind, body: bodies.split_to(len) })
        });
        Some(Page { items: items.collect::<Option<_>>()?, ..self.page.clone() })
    }
}

/// Consecutive items of one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    /// The number just before the first.
    pub after: u64,
    /// The cursor just after the last. Its tag vouches for them, and for all before them.
    pub through: Cursor,
}

/// One message in the stream that answers a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// How a send ended.
    Sent {
        /// This many items, from the first, are fsynced on three members or more.
        saved: u16,
        /// What became of the others, if there are any.
        rest: Option<NotSaved>,
    },
    /// For each item asked about, whether it is saved. `false` says nothing about a send still under way.
    Probed(Vec<bool>),
    /// Mail.
    Page(Page),
    /// One part.
    Part {
        /// Its message.
        id: MessageId,
        /// Its place.
        index: u16,
        /// `None` if it has expired or was never stored, judged after a fresh read index.
        body: Option<Bytes>,
    },
    /// The drop is committed.
    Dropped,
    /// The request was not carried out, or the stream cannot go on. For a send it means certainly not stored.
    Declined(Refusal),
    /// The mailbox's record, or some of its slots.
    Record(Box<RecordPage>),
    /// The put is committed.
    RecordPut,
    /// For each head that was sought, the one that is saved and has not expired, if any.
    Found(Vec<Option<Found>>),
    /// For [`MARKED`]. It comes before the last page behind the newest, or is the only answer to [`Span::Before`].
    Marks(Marks),
    /// A page whose marks the reader has.
    Unmarked(Box<Unmarked>),
    /// For [`crate::courier::COLLECT`]: some of the replies and padding that only the read key in force opens.
    Collected(Bytes),
}

impl Reply {
    /// Gives a page what the `extras` that came with it say of its items.
    pub fn date(&mut self, extras: &swarmpost_base::Extras) {
        let (count, page) = match self {
            Self::Page(page) => (page.items.len(), page),
            Self::Unmarked(unmarked) => (unmarked.items.len(), &mut unmarked.page),
            _ => return,
        };
        if let Some(steps) = extras.get(crate::dates::SAVED_AT).filter(|steps| steps.len() == count) {
            page.set_steps(&steps);
        }
        page.handed_over = extras.get(crate::dates::HANDED_OVER).unwrap_or_default();
        page.handed_over.truncate(count);
        page.room = extras.get(ROOM).unwrap_or_default();
    }

    /// If `encoded` is the start of a [`Reply::Part`] with a body: which part it is, and its body so far.
    pub fn part_so_far(encoded: &[u8]) -> Option<(MessageId, u16, &[u8])> {
        const PART_VARIANT: u32 = 3;
        match codec::decode_prefix::<(u32, MessageId, u16, Option<usize>)>(encoded) {
            Ok(((PART_VARIANT, id, index, Some(len)), rest)) => {
                Some((id, index, &rest[..len.min(rest.len())]))
            }
            _ => None,
        }
    }
}

/// The two outcomes besides saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotSaved {
    /// Certainly not stored by this request. The reason is that of the first such item.
    Refused(Refusal),
    /// May or may not be stored: send the same IDs again.
    Unknown,
}

/// A run of consecutive items.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The number just before what this page covers. Only a stream that starts with the newest may have that past the cursor.
    pub after: u64,
    /// How many items, next after `after`, the owner has dropped.
    pub dropped: u64,
    /// How many items, between those and the first one here, have expired.
    pub expired: u64,
    /// The items, in the swarm's order.
    pub items: Vec<Item>,
    /// The tag of the cursor after this page.
    pub tag: Tag,
    /// How many more of those asked for the member holds, for progress bars.
    pub remaining: u64,
    /// Whether the page claims, on a fresh read index, that no item comes after it.
    pub end: bool,
    /// If this differs from the mark that the reader saw last, mail may have been given up in between.
    pub loss: Option<LossMark>,
    /// The first item has waited at least this long. Zero on an empty page.
    pub age_seconds: u32,
    /// Seconds until the first item may expire, so that a reader can warn of it. Zero on an empty page.
    pub expires_in_seconds: u32,
    /// What more the mailbox takes. It travels as [`ROOM`].
    #[serde(skip)]
    pub room: Room,
    /// When each item was saved, or nothing if the member does not say. It travels as [`crate::dates::SAVED_AT`].
    #[serde(skip)]
    pub saved_at: Vec<WallTime>,
    /// The numbers of the items that a member has brought back after a loss. It travels as [`crate::dates::HANDED_OVER`].
    #[serde(skip)]
    pub handed_over: Vec<u64>,
}

/// How a mailbox stands to its quota. Past that it has a reserve for short messages. The variants' names are their JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Room {
    /// Over a tenth of the quota is free, and either the largest message would fit or over half is free.
    #[default]
    Enough,
    /// Large files may be refused.
    Little,
    /// Only short messages are taken.
    OnlyShort,
    /// Even those may be refused, unless they are marked as an [`ANSWER`].
    Exhausted,
}

impl Room {
    /// The largest head without parts that may use the reserve. A roll call's longest order fits.
    pub const SHORT_BYTES_MAX: u64 = 4096;
    /// A roll call's longest answer, padded.
    pub const ANSWER_BYTES_MAX: u64 = 1280;

    /// Under the usual quota it holds a receipt and an answer from each of 60,000 people.
    pub fn reserve(quota: u64) -> u64 {
        quota / 128
    }

    /// That of a mailbox against whose `quota` so many bytes count.
    pub fn of(held: u64, quota: u64) -> Self {
        // With its seals and padding, a message can be a little larger than its limit.
        let largest = (MESSAGE_BYTES_MAX + MESSAGE_BYTES_MAX / 16) as u64;
        match quota.saturating_sub(held) {
            free if free > (quota / 10).max(largest.min(quota / 2)) => Self::Enough,
            free if free > Self::SHORT_BYTES_MAX => Self::Little,
            _ if held + Self::ANSWER_BYTES_MAX <= quota.saturating_add(Self::reserve(quota)) => {
                Self::OnlyShort
            }
            _ => Self::Exhausted,
        }
    }
}

impl Page {
    /// How many items between `after` and the first one here are gone.
    pub fn gone(&self) -> u64 {
        self.dropped.saturating_add(self.expired)
    }

    /// The cursor number after this page.
    pub fn next(&self) -> u64 {
        self.after.saturating_add(self.gone()).saturating_add(self.items.len() as u64)
    }

    /// All that it covers.
    pub fn range(&self) -> Range {
        Range { after: self.after, through: self.cursor() }
    }

    /// The cursor after this page, for a reader that has all before it.
    pub fn cursor(&self) -> Cursor {
        Cursor { number: self.next(), tag: self.tag }
    }
}

/// Why a member did not do as asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The member has no quorum, or cannot show that it is current.
    #[error("too few members of the swarm are reachable")]
    NoQuorum,
    /// The member does not serve this shard; these nodes may.
    #[error("the mailbox is served by other nodes")]
    Elsewhere(Vec<NodeId>),
    /// Push-back.
    #[error("the swarm is busy")]
    Busy {
        /// The least wait before another try.
        retry_after_ms: u32,
    },
    /// The mailbox is at its quota.
    #[error("the recipient's mailbox is full")]
    MailboxFull,
    /// Too many members are out of space.
    #[error("the swarm's disks are full")]
    DiskFull,
    /// A head came without all of its parts, or they are too old.
    #[error("parts of the message must be sent again")]
    PartsMissing,
    /// The member's copy is being repaired.
    #[error("this member's copy is damaged")]
    Damaged,
    /// The onion was not signed with the key that the mailbox needs for this.
    #[error("only the mailbox's owner may do that")]
    NotOwner,
    /// The cursor is not of the mailbox's present history, judged after a fresh read index. Read again from the start.
    #[error("the mailbox's history has changed since it was last read")]
    Diverged,
    /// Past a limit, badly padded, or of an unknown version.
    #[error("the request is malformed or too large")]
    Malformed,
    /// The recipient has never had mail, and its shard has lately taken too many new mailboxes.
    #[error("the swarm takes no new mailboxes just now")]
    TooManyMailboxes,
    /// The record in force is later than the one named, or another of that number. Get it, and seal again.
    #[error("the group has changed")]
    Stale,
    /// The record in force is earlier than the one named, so the swarm has lost a change. Put it back.
    #[error("the swarm has lost a change to the group")]
    Behind,
    /// An earlier piece of the put is not there, or the slots are not those that the record names.
    #[error("the group's keys must be sent again")]
    SlotsMissing,
    /// The record is past its limit, or its shard has no room for it.
    #[error("the swarm has no room for the group's keys")]
    RecordFull,
    /// The swarm is in this era, and the request named an earlier one.
    #[error("the swarm has had a loss, and may lack a change to the group")]
    Lost(Era),
    /// The head with this ID is saved, and has the same label: the same first [`MessageId::LABEL_BYTES`].
    #[error("another message has that ID")]
    IdTaken(MessageId),
    /// The shard is not in the epoch that the request requires. The reply has [`crate::custody::EPOCHS`].
    #[error("the swarm has started again, and may have lost earlier mail")]
    OtherEpoch,
    /// The mailbox's [`Lock`] has a ruling against it.
    #[error("the recipient's organisation has revoked that address")]
    Revoked,
    /// No swarm gives this any more. Stores of earlier releases may hold it.
    #[error("the network's nodes have not all been upgraded")]
    NotUpgraded,
    /// The shard has had a loss, and has yet to hear whether the mailbox had a [`Lock`].
    #[error("after a loss, the swarm waits for other nodes to tell it which devices were signed out")]
    AwaitsLocks,
}

impl From<RecordError> for Refusal {
    fn from(error: RecordError) -> Self {
        match error {
            RecordError::Stale => Self::Stale,
            RecordError::Behind => Self::Behind,
            RecordError::Forged => Self::NotOwner,
            RecordError::SlotsMissing => Self::SlotsMissing,
            RecordError::Full => Self::RecordFull,
            RecordError::Lost(era) => Self::Lost(era),
            RecordError::Revoked => Self::Revoked,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_owner_is_warned_before_any_file_of_up_to_half_the_quota_is_refused() {
        for quota in [3_000_000, 60_000_000, 200_000_000, 4_000_000_000] {
            let file = (MESSAGE_BYTES_MAX as u64 + 100_000).min(quota / 2);
            assert_eq!(
                [Room::of(quota / 3, quota), Room::of(quota - file + 1, quota)],
                [Room::Enough, Room::Little]
            );
        }
    }

    #[test]
    fn a_page_comes_back_whole_from_its_unmarked_form_unless_that_is_cut_short() {
        let shapes = [(0, 256), (3, 960), (0, 0), (0, HEAD_BYTES_MAX), (0, 100), (0, 320)];
        let items = (1..).zip(shapes).map(|(n, (parts, len))| Item {
            id: MessageId([n; 16]),
            kind: ItemKind::Head { parts },
            body: vec![n; len].into(),
        });
        let page = Page { after: 10, expired: 2, items: items.collect(), ..Page::default() };
        let mark_of = |number| Some([number as u8 - 12; 6]);
        let unmarked: Unmarked = codec::decode(&codec::encode(&Unmarked::of(&page))).unwrap();
        assert_eq!(unmarked.with_marks(mark_of), Some(page));
        let short = Unmarked { bodies: unmarked.bodies.slice(1..), ..unmarked.clone() };
        assert_eq!(short.with_marks(mark_of), None);
        assert_eq!(Unmarked { others: Vec::new(), ..unmarked }.with_marks(mark_of), None);
    }

    #[test]
    fn a_part_that_is_cut_short_gives_its_name_and_what_came() {
        let id = MessageId([7; 16]);
        let part = |body| codec::encode(&Reply::Part { id, index: 300, body });
        let whole = part(Some(Bytes::from_static(b"abcdef")));
        assert_eq!(Reply::part_so_far(&whole[..whole.len() - 2]), Some((id, 300, &b"abcd"[..])));
        assert_eq!(Reply::part_so_far(&whole[..10]), None);
        assert_eq!(Reply::part_so_far(&part(None)), None);
        assert_eq!(Reply::part_so_far(&codec::encode(&Reply::Probed(vec![true; 99]))), None);
    }
}
