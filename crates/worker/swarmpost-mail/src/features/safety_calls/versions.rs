//! An order's versions. Each post's label names the version that it carries, and the highest is in force.
//!
//! That is worked out from the posts whenever it is needed, so their order of arrival does not matter.

use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::{Address, Content, Opened};
use swarmpost_store::{Keys, Record};

use super::{CALLS, Call, Label, SafetyCalls};
use crate::social::{Doubt, LineState, Membership};
use crate::table::{Kind, Table};
use crate::{Entry, MessageRef, Result};

/// Within a group, by author: the latest words among their orders that were taken for plain posts.
const UNCOUNTED: Table<Version> = Table::new(Kind::UncountedOrder);

/// A time in milliseconds, 14 random bits that part two devices' versions, and a [`Step`].
///
/// Releases up to 0.6.0 gave each post a bare time, which is lower than any of those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Version(pub u64);

/// What a version does to its call.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Step {
    Start,
    Correction,
    Closing,
}

impl Version {
    /// How a reply names the words that its call began with.
    pub const FIRST: Self = Self(0);
    const TIME_SHIFT: u32 = 16;
    const BARE_TIME_MAX: u64 = u64::MAX >> Self::TIME_SHIFT;

    pub fn bare(time: WallTime) -> Self {
        Self(time.0.min(Self::BARE_TIME_MAX))
    }

    /// `None` for a bare time. Only its post's words show whether that is a correction.
    pub fn step(self) -> Option<Step> {
        let steps = [Step::Start, Step::Correction, Step::Closing, Step::Closing];
        (self.0 > Self::BARE_TIME_MAX).then_some(steps[(self.0 & 3) as usize])
    }

    /// What a `closing` of these words keeps of them. It lies just above them, and asks for no answer. So it replaces the
    /// same calls as they do, for a member who never had them.
    pub fn closed(self, closing: Self) -> Option<Self> {
        let kept = Self(self.0 | 3);
        (self.step().is_some() && closing.step() == Some(Step::Closing) && kept < closing).then_some(kept)
    }

    /// Whether it takes the place of its caller's earlier orders in other calls. A closing gives no order.
    pub fn replaces_calls(self) -> bool {
        self.step().is_some() && self.0 & 3 != Step::Closing as u64
    }

    /// Whether it came from [`Version::closed`].
    pub fn is_closed_words(self) -> bool {
        self.replaces_calls() && self.step() == Some(Step::Closing)
    }

    pub fn time(self) -> WallTime {
        WallTime(if self.step().is_some() { self.0 >> Self::TIME_SHIFT } else { self.0 })
    }
}

/// One wording of an order, with its reminders.
pub(super) struct Wording {
    /// [`Version::FIRST`] unless it is a correction or a closing.
    pub since: Version,
    /// That of its last post.
    pub version: Version,
    /// The last of its posts that is on this device.
    pub post: Option<Entry>,
}

impl Wording {
    /// Whether somebody whose reply names that version has been shown these words, or later ones.
    pub fn is_seen_in(&self, named: Version) -> bool {
        // A higher version may be one that never counted, such as a thief's.
        if self.since.step().is_some() { named == self.since } else { named >= self.since }
    }

    fn is_repeated_by(&self, version: Version, text: Option<&str>) -> bool {
        match version.step() {
            Some(_) => version == self.version,
            None => self.post.as_ref().zip(text).is_none_or(|(post, text)| post.message.text == text),
        }
    }
}

/// A call's wordings, oldest first.
#[derive(Default)]
pub(super) struct Order(pub Vec<Wording>);

impl Order {
    pub fn in_force(&self) -> Option<&Wording> {
        self.0.last()
    }

    pub fn post(&self) -> Option<&Entry> {
        self.in_force()?.post.as_ref()
    }

    pub fn version(&self) -> Version {
        self.in_force().map_or(Version::FIRST, |it| it.version)
    }

    pub fn is_closed(&self) -> bool {
        self.version().step() == Some(Step::Closing)
    }

    /// Those that ask for an answer.
    pub fn asking(&self) -> impl DoubleEndedIterator<Item = &Wording> {
        self.0.iter().filter(|it| it.version.step() != Some(Step::Closing))
    }

    /// The version that a reply names now.
    pub fn to_name(&self) -> Version {
        let last = self.asking().next_back().map(|it| it.version);
        last.filter(|it| it.step() != Some(Step::Start)).unwrap_or(Version::FIRST)
    }

    /// Whether any of these versions, which replies name, shows that the latest words were seen.
    pub fn is_seen_in(&self, named: impl IntoIterator<Item = Version>) -> bool {
        named.into_iter().any(|named| self.asking().next_back().is_none_or(|it| it.is_seen_in(named)))
    }

    pub fn has_superseded(&self, version: Version) -> bool {
        self.in_force().is_some_and(|it| version < it.since)
    }

    fn of(posts: impl IntoIterator<Item = (Version, Option<Entry>)>) -> Self {
        let mut all = Vec::<Wording>::new();
        for (version, post) in posts {
            let text = post.as_ref().map(|post| post.message.text.as_str());
            if let Some(last) = all.last_mut().filter(|last| last.is_repeated_by(version, text)) {
                (last.version, last.post) = (version, post.or(last.post.take()));
            } else {
                let is_first = version.step().map_or(all.is_empty(), |step| step == Step::Start);
                all.push(Wording { since: if is_first { Version::FIRST } else { version }, version, post });
            }
        }
        Self(all)
    }
}

impl Call {
    pub(super) fn add_post(&mut self, post: (Version, MessageId)) {
        if !self.posts.contains(&post) {
            self.posts.insert(self.posts.partition_point(|(version, _)| *version <= post.0), post);
        }
    }

    pub(super) fn has_version(&self, version: Version) -> bool {
        self.posts.iter().any(|post| post.0 == version)
    }
}

/// Why a post does not count.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Void {
    Cancelled,
    /// Its device had been signed out or revoked.
    ShutOut,
}

impl SafetyCalls<'_> {
    /// A version stays in force when its words are deleted. If no post counts, this has the last that is in doubt, or
    /// else the first, which was cancelled.
    pub(super) fn order(self, call: &Call) -> Result<Order> {
        let (mut sound, mut doubted, mut cancelled) = (Vec::new(), None, None);
        for &(version, id) in &call.posts {
            let post = self.post_of(call, id)?;
            match post.as_ref().map_or(Ok(None), |post| self.why_void(post))? {
                None => sound.push((version, post)),
                Some(Void::ShutOut) => doubted = Some((version, post)),
                Some(Void::Cancelled) => _ = cancelled.get_or_insert((version, post)),
            }
        }
        Ok(if sound.is_empty() { Order::of(doubted.or(cancelled)) } else { Order::of(sound) })
    }

    fn post_of(self, call: &Call, id: MessageId) -> Result<Option<Entry>> {
        let row = self.0.row_of(&call.group, MessageRef { author: call.caller, id })?;
        row.map(|row| self.0.entry(row)).transpose()
    }

    pub(super) fn why_void(self, post: &Entry) -> Result<Option<Void>> {
        if post.outgoing {
            return Ok((LineState::of(&post.state) == LineState::Cancelled).then_some(Void::Cancelled));
        }
        let doubt = self.0.staff().doubt(&post.from, post.id, post.saved_at.unwrap_or(post.stored_at))?;
        Ok(matches!(doubt, Some(Doubt::SignedOut | Doubt::Revoked)).then_some(Void::ShutOut))
    }

    /// A call's posts, less those that are void for one of these reasons.
    pub(super) fn posts_but(self, call: &Call, reasons: &[Void]) -> Result<Vec<(Version, MessageId)>> {
        let mut all = Vec::new();
        for &(version, id) in &call.posts {
            let why = self.post_of(call, id)?.map_or(Ok(None), |post| self.why_void(&post))?;
            all.extend(why.is_none_or(|why| !reasons.contains(&why)).then_some((version, id)));
        }
        Ok(all)
    }

    /// The highest that the worker is known to have posted in a group's calls.
    pub(super) fn last_version(self, group: &PublicKey) -> Result<Version> {
        let mut calls = CALLS.all(self.0)?;
        calls.retain(|call| (call.caller, call.group) == (self.0.identity().address(), *group));
        calls.sort_by_key(|call| call.posts.last().map(|(last, _)| *last));
        let mut highest = Version::FIRST;
        for call in calls.iter().rev() {
            if call.posts.last().is_some_and(|(last, _)| *last > highest)
                // A post that was cancelled too late has reached the members.
                && let Some((last, _)) = self.posts_but(call, &[Void::ShutOut])?.pop()
            {
                highest = highest.max(last);
            }
        }
        Ok(highest)
    }

    /// It is above that, whatever this clock says.
    pub(super) fn next_version(self, group: &PublicKey, step: Step) -> Result<Version> {
        let (tx, time) = (self.0, self.0.wall().0.max(self.last_version(group)?.time().0 + 1));
        let time = time.clamp((Version::BARE_TIME_MAX >> Version::TIME_SHIFT) + 1, Version::BARE_TIME_MAX);
        let apart = tx.random(|random| random.random::<u16>()) & !3;
        Ok(Version(time << Version::TIME_SHIFT | u64::from(apart) | step as u64))
    }

    /// The number of the call among `all` in which its caller has given its group a later order, the latest if several.
    pub(super) fn replacement(self, call: &Call, order: &Order, all: &[Call]) -> Result<Option<u32>> {
        let last_order = |posts: &[(Version, MessageId)]| {
            // A later bare time may be only a reminder's.
            let bare = posts.first().map(|(first, _)| *first).filter(|it| it.step().is_none());
            let last = posts.iter().map(|(version, _)| *version).rfind(|it| it.replaces_calls());
            last.or(bare).filter(|it| *it > order.version())
        };
        let is_rival = |it: &&Call| (it.caller, it.group) == (call.caller, call.group) && it.id != call.id;
        let mut later =
            Vec::from_iter(all.iter().filter(is_rival).filter(|it| last_order(&it.posts).is_some()));
        later.sort_by_key(|it| last_order(&it.posts));
        for other in later.into_iter().rev() {
            if last_order(&self.posts_but(other, &[Void::Cancelled, Void::ShutOut])?).is_some() {
                return Ok(Some(other.number));
            }
        }
        Ok(None)
    }

    /// Whether it is somebody else's call in a group that the worker is out of, so that no correction could reach them.
    pub(super) fn has_ended(self, call: &Call) -> Result<bool> {
        use Membership::{Closed, Left, Removed};
        Ok(call.caller != self.0.identity().address()
            && matches!(self.0.membership(&call.group)?, Some(Left | Removed | Closed)))
    }

    /// Hears of an order whose author cannot be shown to have had the right, so that it is only an urgent post.
    pub(super) fn note_uncounted(self, group: &PublicKey, author: &Address, label: &Label) -> Result<()> {
        let table = UNCOUNTED.within(self.0, &group.0);
        let known = table.get(self.0, author.as_bytes())?;
        let last = label.versions().filter(|it| it.replaces_calls()).chain(known).max();
        last.map_or(Ok(()), |last| table.put(self.0, author.as_bytes(), &last))
    }

    pub(super) fn forget_uncounted(self, group: &PublicKey) -> Result<()> {
        UNCOUNTED.within(self.0, &group.0).clear(self.0)
    }

    /// Whether a post only reminds of words that the worker has answered, or that no longer stand.
    pub(crate) fn is_needless(self, post: &Opened) -> Result<bool> {
        let Content::Chat { message, .. } = &post.content else { return Ok(false) };
        let label = Label::parse(message.label.as_deref(), post.stamp.written_at);
        let Some(Label { id, version, is_first: false, .. }) = label else { return Ok(false) };
        let call = self.get((post.from, id))?.filter(|_| post.from != self.0.identity().address());
        let Some(call) = call else { return Ok(false) };
        let order = self.order(&call)?;
        let is_news = match version.step() {
            Some(Step::Start) => false,
            // Another device may have told of a version whose words this one has yet to get.
            Some(_) => !call.has_version(version) || !call.is_deleted && order.post().is_none(),
            None => order
                .in_force()
                .is_some_and(|it| version > it.version && !it.is_repeated_by(version, Some(&message.text))),
        };
        Ok(!is_news
            && (order.has_superseded(version)
                || order.is_seen_in(call.answers.versions())
                || self.replacement(&call, &order, &CALLS.all(self.0)?)?.is_some()))
    }

    /// Whether a message is an order that no longer stands.
    pub(crate) fn is_superseded(self, post: &Entry) -> Result<bool> {
        let Some(_) = Label::parse(post.message.label.as_deref(), post.stamp.written_at) else {
            return Ok(false);
        };
        self.0.intact(post.row)?.map_or(Ok(false), |record| self.is_past(&record))
    }

    /// Whether a letter is an order that no longer stands: it has been corrected or closed, a later order of its caller's
    /// has taken its place, or the worker is out of its group.
    pub(crate) fn is_past(self, record: &Record) -> Result<bool> {
        let (tx, Some(Label { id, version, .. })) = (self.0, Label::of(record)) else { return Ok(false) };
        let Some(call) = self.get((Address(record.from), id))?.filter(|call| !call.posts.is_empty()) else {
            let keys = tx.db.mailboxes().find(&record.mailbox)?.map(|mailbox| mailbox.keys);
            let Some(Keys::Group(group)) = keys else { return Ok(false) };
            return Ok(UNCOUNTED.within(tx, &group.0).get(tx, &record.from.0)? > Some(version));
        };
        let order = self.order(&call)?;
        Ok(order.has_superseded(version)
            || self.has_ended(&call)?
            || self.replacement(&call, &order, &CALLS.all(tx)?)?.is_some())
    }

    /// Whether a post belongs to a roll call.
    pub(crate) fn is_order(self, post: &Entry) -> Result<bool> {
        let label = Label::parse(post.message.label.as_deref(), post.stamp.written_at);
        Ok(label.map_or(Ok(None), |label| self.get((post.from, label.id)))?.is_some())
    }
}
