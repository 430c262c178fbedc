//! Pages of the mailboxes that the device reads. A page's messages and its cursor are stored in one transaction.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, SigningKey, WallTime};
use swarmpost_envelope::{Content, DeviceKeys, KNOWN_FORMATS, MailboxKeys, OpenError, Opened};
use swarmpost_store::{Keys, Left, Mailbox, Place, Setting, Unopened};
use swarmpost_wire::mail::{Cursor, Item, ItemKind, Page, Tag};
use swarmpost_wire::record::Known;

use crate::letters::ahead::Awaited;
use crate::letters::display::Timing;
use crate::letters::sent::echoes_of;
use crate::letters::stored;
use crate::letters::take::Arrival;
use crate::{Event, Result, Tx};

/// The most heads that are kept for a later release to open. Anyone can send them, so they have a bound: 35 MB.
pub const UNOPENED_HEADS_MAX: u32 = 4096;

/// The formats that were known when the kept heads were last tried.
pub(crate) const FORMATS_TRIED: Setting<[u8; 2]> = Setting::new("formats tried");

/// The start of the last history of maps that the device knew.
pub(crate) const HISTORY: Setting<u64> = Setting::new("history of maps");

/// For each mailbox: the signs of its last loss, until it has been read to its end.
const SIGNS: Setting<Vec<Sign>> = Setting::new("signs of loss");

/// What shows a loss. One loss may show in every way, and is told once.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Sign {
    Mark,
    Cursor,
    Map,
}

/// The digest of each head in a page, if it could be opened.
pub type Digests = Vec<Option<[u8; 32]>>;

/// What it takes to ask for a mailbox's mail.
pub struct Followed {
    /// The mailbox.
    pub mailbox: MailboxId,
    /// The key that proves the right to read it.
    pub key: SigningKey,
    /// Whether others read it too.
    pub shared: bool,
    /// Whether it must be read in order, as a released group's must, where a notice decides if later posts count; and
    /// any whose pages ahead were thrown away.
    pub in_order: bool,
    /// For a group, or a person's mailbox with a lock, the record that `key` is of.
    pub record: Option<Known>,
    /// How far it has been read.
    pub cursor: Cursor,
    /// When all this was looked up.
    pub at: WallTime,
}

/// What kind of stream a page came on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// One that began at the cursor, or asked for the newest.
    Waiting,
    /// One that named the pages held ahead, and so is of their history.
    Backlog,
    /// One that had reached the end, so that the page is of mail that has only just been stored.
    Live,
    /// A courier's, which may be weeks old, and have the only copy of what the swarm has since let go.
    Carried,
}

/// What the engine needs in order to read mailboxes.
pub struct Incoming<'a>(pub(crate) &'a Tx<'a>, pub(crate) Source);

impl Incoming<'_> {
    /// Says where the pages that it is given come from. That is otherwise [`Source::Waiting`].
    pub fn by(&self, source: Source) -> Self {
        Self(self.0, source)
    }

    /// The mailboxes being read.
    pub fn mailboxes(&self) -> Result<Vec<Followed>> {
        self.0
            .db
            .mailboxes()
            .reading()?
            .iter()
            .filter_map(|mailbox| self.followed(mailbox).transpose())
            .collect()
    }

    /// Whether this transaction has changed them.
    pub fn has_changed(&self) -> bool {
        self.0.changes.borrow().mailboxes
    }

    /// One that is being read, or once was, unless its keys are lost.
    pub fn mailbox(&self, name: &MailboxId) -> Result<Option<Followed>> {
        self.followed(&self.0.db.mailboxes().get(name)?)
    }

    /// Takes a page in, and moves the cursor past it.
    ///
    /// Returns `None`, and stores nothing, if the page starts beyond the cursor: that would skip mail.
    pub fn take_page(&self, name: &MailboxId, page: &Page) -> Result<Option<Digests>> {
        self.take_page_with(name, page, &[])
    }

    /// The same, with `former_keys` to try after those that the mailbox has now.
    pub(crate) fn take_page_with(
        &self,
        name: &MailboxId,
        page: &Page,
        former_keys: &[MailboxKeys],
    ) -> Result<Option<Digests>> {
        let tx = self.0;
        let mut mailbox = tx.db.mailboxes().get(name)?;
        if page.after > mailbox.cursor.number {
            return Ok(None);
        }
        self.count_gone(&mut mailbox, page)?;
        if let Some(mark) = page.loss
            && mailbox.loss.replace(mark.0) != Some(mark.0)
        {
            self.note_loss(&mut mailbox, Sign::Mark)?;
            self.doubt_ahead(name, page)?;
        }
        let awaited = self.awaited(name, Some(page))?;
        if !page.items.is_empty() {
            tx.tell(|feature| feature.page_came(tx, &mailbox, page))?;
        }
        let digests = self.take_items(&mut mailbox, page, &awaited, former_keys, false)?;
        let is_end = page.end && page.next() >= mailbox.cursor.number;
        if page.next() >= mailbox.cursor.number {
            mailbox.waiting = self.waiting_after(&mailbox, page)?;
            mailbox.cursor = Place { number: page.next(), tag: page.tag.0 };
        }
        if is_end {
            // A history that has gone back gives the later numbers to new mail.
            mailbox.counted_through = mailbox.counted_through.min(mailbox.cursor.number);
        }
        if is_end && awaited.is_crowded {
            tx.settle_crowding(&mut mailbox)?;
        }
        if awaited.any {
            self.leave_behind(&mailbox, &awaited, is_end)?;
        }
        if awaited.has_lost.get() {
            self.note_loss(&mut mailbox, Sign::Cursor)?;
        }
        tx.db.mailboxes().put(&mailbox)?;
        if is_end && tx.first_crowded_out(name)?.is_none() {
            tx.deliver_stand_ins(name)?;
        }
        if page.end && *name == tx.identity().mailbox() {
            tx.note_sync()?;
            tx.note_room(page.room)?;
        }
        if is_end && mailbox.losses > 0 {
            tx.db.remove_setting(signs_of(name))?;
            self.lose_unmet_files(name)?;
        }
        if page.end {
            tx.tell(|feature| feature.reached_end(tx, &mailbox, page))?;
        }
        Ok(Some(digests))
    }

    /// Takes the new mail in a page that cannot move the cursor: it is overtaken, or may be of another history.
    /// What else the page says of its mailbox is old news.
    pub(crate) fn take_aside(
        &self,
        name: &MailboxId,
        page: &Page,
        former_keys: &[MailboxKeys],
    ) -> Result<()> {
        let mut mailbox = self.0.db.mailboxes().get(name)?;
        let awaited = Awaited::unordered(self.0.is_crowded()?);
        self.take_items(&mut mailbox, page, &awaited, former_keys, true)?;
        Ok(self.0.db.mailboxes().put(&mailbox)?)
    }

    /// Hears that `cursor`, or what is held ahead of it, is not of the mailbox's present history. All is read again, and what was seen is hidden.
    pub fn diverged(&self, name: &MailboxId, cursor: Cursor) -> Result<()> {
        let mailboxes = self.0.db.mailboxes();
        let mut mailbox = mailboxes.get(name)?;
        // Otherwise another process has moved it since, and the next request will show whether that one holds.
        if cursor_of(&mailbox) == cursor {
            mailbox.rewind();
            mailbox.repeated_through = 0;
            self.note_loss(&mut mailbox, Sign::Cursor)?;
            self.0.changes.borrow_mut().mailboxes = true;
            self.0.db.ahead().doubt(name)?;
            self.0.forget_crowding(name)?;
            self.0.tell(|feature| feature.renumbered(self.0, name))?;
            mailboxes.forget_numbers(name)?;
            mailboxes.put(&mailbox)?;
        }
        Ok(())
    }

    /// Hears that the network is in the history of maps that has this `start`, where the device began in `first`. A new
    /// one follows a restore of every node, which may have taken mail from any mailbox, and no swarm can say so.
    pub fn note_history(&self, first: u64, start: u64) -> Result<()> {
        let known: Option<u64> = self.0.db.setting(HISTORY)?;
        if start > known.unwrap_or(first) {
            for mut mailbox in self.0.db.mailboxes().reading()? {
                self.note_loss(&mut mailbox, Sign::Map)?;
                self.0.db.mailboxes().put(&mailbox)?;
            }
        }
        if known < Some(start) { self.0.set_setting(HISTORY, &start) } else { Ok(()) }
    }

    /// If another release has had the store, tries the heads that it kept, and reads again those that it left.
    /// Likewise, if the disk has room again, those that were left for want of it.
    pub fn open_kept(&self) -> Result<()> {
        let (tx, mailboxes) = (self.0, self.0.db.mailboxes());
        tx.end_crowding()?;
        if tx.db.setting(FORMATS_TRIED)? == Some(KNOWN_FORMATS) {
            return Ok(());
        }
        for mut mailbox in mailboxes.all()? {
            let (keys, awaited) = (self.opening_keys(&mailbox.keys)?, self.awaited(&mailbox.name, None)?);
            let timing = Timing::of(tx, &Page::default(), Source::Live)?;
            for Unopened { number, id, parts, expires_at, head, saved_at, .. } in
                mailboxes.take_kept(&mailbox.name)?
            {
                let item = Item { id, kind: ItemKind::Head { parts }, body: head };
                let arrival = self.arrival(&mailbox, &item, number, expires_at, &timing, &awaited)?;
                self.take_item(&mut mailbox, &keys, &item, &Arrival { saved_at, ..arrival })?;
            }
            if mailbox.left.is_some() {
                mailbox.rewind();
            }
            mailboxes.put(&mailbox)?;
        }
        Ok(tx.db.set_setting(FORMATS_TRIED, &KNOWN_FORMATS)?)
    }

    /// Another process may be ahead, and in another history. So even what lies behind the cursor is judged by its ID.
    fn take_items(
        &self,
        mailbox: &mut Mailbox,
        page: &Page,
        awaited: &Awaited,
        former_keys: &[MailboxKeys],
        is_aside: bool,
    ) -> Result<Digests> {
        if page.items.is_empty() {
            return Ok(Vec::new());
        }
        let keys = [self.opening_keys(&mailbox.keys)?, former_keys.to_vec()].concat();
        let timing = Timing::of(self.0, page, self.1)?;
        let expires_at = self.0.wall() + Duration::from_secs(page.expires_in_seconds.into());
        let before_items = page.after.saturating_add(page.gone());
        // A page that a link held up may bring what has since been counted as gone, and later mail shown in its place.
        let gone_through = self.0.db.mailboxes().gone_through(&mailbox.name)?.min(mailbox.cursor.number);
        let digests = (1..).zip(&page.items).map(|(place, item)| {
            let number = before_items.saturating_add(place);
            if number <= gone_through && self.1 != Source::Carried {
                return Ok(None);
            }
            let arrival = self.arrival(mailbox, item, number, expires_at, &timing, awaited)?;
            let saved_at = page.saved_at.get(place as usize - 1).copied();
            let passed = arrival.passed || is_aside;
            self.take_item(mailbox, &keys, item, &Arrival { saved_at, passed, ..arrival })
        });
        digests.collect()
    }

    fn arrival<'a>(
        &self,
        mailbox: &Mailbox,
        item: &Item,
        number: u64,
        expires_at: WallTime,
        timing: &'a Timing,
        awaited: &'a Awaited,
    ) -> Result<Arrival<'a>> {
        let (passed, repeated) = (number <= mailbox.cursor.number, number <= mailbox.repeated_through);
        let (mailbox, id) = (mailbox.name, item.id);
        let reserved = if awaited.any && !passed { self.0.reach(&mailbox, number)? } else { None };
        Ok(Arrival {
            mailbox,
            id,
            number,
            saved_at: None,
            expires_at,
            passed,
            repeated,
            reserved,
            timing,
            awaited,
        })
    }

    fn take_item(
        &self,
        mailbox: &mut Mailbox,
        keys: &[MailboxKeys],
        item: &Item,
        arrival: &Arrival,
    ) -> Result<Option<[u8; 32]>> {
        if let Some(digest) = self.0.pass_if_shown(arrival)? {
            return Ok(Some(digest));
        }
        let Arrival { number, expires_at, passed, .. } = *arrival;
        match (open_with_any(keys, item), item.kind) {
            (Ok(opened), _) if self.0.gate().passes_over(mailbox, arrival, &opened)? => {
                return Ok(Some(opened.content.digest()));
            }
            (Ok(opened), _)
                if arrival.awaited.is_crowded
                    && self.0.crowd_out(mailbox, arrival, &opened, item.body.len())? => {}
            (Ok(opened), _) => {
                let (digest, is_notice) =
                    (opened.content.digest(), matches!(opened.content, Content::Group(_)));
                let take = || self.0.take_head(arrival, opened, digest);
                if is_notice { self.0.noting_invitation(mailbox, expires_at, take) } else { take() }?;
                return Ok(Some(digest));
            }
            (Err(OpenError::Unsupported), ItemKind::Head { parts }) => {
                let head = Unopened {
                    mailbox: mailbox.name,
                    number,
                    id: item.id,
                    parts,
                    expires_at,
                    head: item.body.clone(),
                    saved_at: arrival.saved_at,
                };
                if !self.0.db.mailboxes().keep(&head, UNOPENED_HEADS_MAX)? {
                    let left = mailbox.left.get_or_insert(Left { first: number, last: number, count: 0 });
                    (left.first, left.last) = (left.first.min(number), left.last.max(number));
                    left.count += u64::from(!passed);
                }
            }
            // It was deleted while its page was kept ahead.
            (Err(_), _) if self.1 == Source::Backlog && item.body.is_empty() => {}
            (Err(_), _) => mailbox.unreadable += u64::from(!passed && number > mailbox.counted_through),
        }
        Ok(None)
    }

    /// Counts, once each, the items that were gone before this device could fetch them.
    fn count_gone(&self, mailbox: &mut Mailbox, page: &Page) -> Result<()> {
        let counted = mailbox
            .cursor
            .number
            .max(mailbox.counted_through)
            .max(self.0.gone_before_joining(mailbox, page)?);
        let missed = |count| match page.after.saturating_add(count) {
            through if through <= counted => Ok(0),
            through => self
                .0
                .db
                .ahead()
                .shown_within(&mailbox.name, counted, through)
                .map(|shown| through - counted - shown),
        };
        let (dropped, gone) = (missed(page.dropped)?, missed(page.gone())?);
        mailbox.dropped = mailbox.dropped.saturating_add(dropped);
        if let expired @ 1.. = if self.0.has_just_joined(mailbox)? { 0 } else { gone - dropped } {
            mailbox.expired = mailbox.expired.saturating_add(expired);
            self.0.db.sent().presume_expired(&echoes_of(mailbox), expired)?;
        }
        let through = page.after.saturating_add(page.gone());
        let passes_some = page.gone() > 0 && through > mailbox.cursor.number;
        if page.dropped > 0 {
            self.0.settle_dropped(mailbox, page.after + 1..=page.after.saturating_add(page.dropped))?;
        }
        if page.gone() > 0 {
            self.lose_passed_files(&mailbox.name, page)?;
        }
        if passes_some {
            self.0.db.mailboxes().set_gone_through(&mailbox.name, through)?;
        }
        // After a loss, what is not counted again may be new all the same, and hold an invitation.
        if gone > 0 || (passes_some && mailbox.name == self.0.identity().mailbox()) {
            self.0.tell(|feature| feature.missed(self.0, &mailbox.name))?;
        }
        Ok(())
    }

    fn note_loss(&self, mailbox: &mut Mailbox, sign: Sign) -> Result<()> {
        let signs = self.0.setting(signs_of(&mailbox.name))?.filter(|signs| !signs.contains(&sign));
        if signs.is_none() {
            mailbox.losses += 1;
            self.0.emit(Event::Loss { mailbox: mailbox.name });
        }
        // No page need follow a map, so that sign would stay, and hide the next loss.
        if sign != Sign::Map {
            self.0.set_setting(signs_of(&mailbox.name), &[signs.unwrap_or_default(), vec![sign]].concat())?;
        }
        // Those numbers may be other items' now.
        self.0.db.mailboxes().set_gone_through(&mailbox.name, 0)?;
        self.0.db.sent().give_up_echoes(&echoes_of(mailbox))?;
        self.0.tell(|feature| feature.mail_lost(self.0, mailbox, sign == Sign::Cursor))
    }

    fn followed(&self, mailbox: &Mailbox) -> Result<Option<Followed>> {
        let found = match mailbox.keys {
            Keys::Person(_) if mailbox.name == self.0.identity().mailbox() => self.0.gate().own_reader()?,
            Keys::Person(seed) => Some((SigningKey::from_seed(seed), None)),
            Keys::Shared(keys) => Some((SigningKey::from_seed(keys.read), None)),
            Keys::Group(key) => self.0.gate().group_reader(&key)?.map(|(key, known)| (key, Some(known))),
        };
        let (name, shared, cursor) =
            (mailbox.name, !matches!(mailbox.keys, Keys::Person(_)), cursor_of(mailbox));
        let in_order = matches!(mailbox.keys, Keys::Shared(_)) || self.is_unvouched(&name)?;
        let at = self.0.wall();
        Ok(found.map(|(key, record)| Followed { mailbox: name, key, shared, in_order, record, cursor, at }))
    }

    pub(crate) fn opening_keys(&self, keys: &Keys) -> Result<Vec<MailboxKeys>> {
        Ok(match keys {
            Keys::Person(seed) => vec![MailboxKeys::Person(DeviceKeys::from_seed(*seed))],
            Keys::Shared(keys) => vec![MailboxKeys::Group(stored::group_keys(keys))],
            Keys::Group(key) => self.0.gate().group_keys(key)?,
        })
    }
}

fn signs_of(mailbox: &MailboxId) -> Setting<Vec<Sign>> {
    SIGNS.of(data_encoding::HEXLOWER.encode(mailbox.as_bytes()))
}

/// Opens a head with the first of `keys` that it is sealed with.
pub(crate) fn open_with_any(keys: &[MailboxKeys], head: &Item) -> Result<Opened, OpenError> {
    let mut tries = keys.iter().map(|keys| swarmpost_envelope::open(keys, head));
    tries.find(|opened| *opened != Err(OpenError::Unreadable)).unwrap_or(Err(OpenError::Unreadable))
}

pub(crate) fn cursor_of(mailbox: &Mailbox) -> Cursor {
    Cursor { number: mailbox.cursor.number, tag: Tag(mailbox.cursor.tag) }
}

impl Tx<'_> {
    /// The engine's way to the mailboxes that are read.
    pub fn incoming(&self) -> Incoming<'_> {
        Incoming(self, Source::Waiting)
    }

    /// Reads a person's mailbox from now on, from its start or from where the device left off.
    pub fn start_reading(&self, owner: &DeviceKeys) -> Result<()> {
        self.read_with(&MailboxKeys::Person(owner.clone()))
    }

    pub(crate) fn read_with(&self, keys: &MailboxKeys) -> Result<()> {
        self.changes.borrow_mut().mailboxes = true;
        Ok(self.db.mailboxes().start(&Mailbox::new(keys.mailbox(), stored::keys(keys)))?)
    }

    /// Stops reading a mailbox. Attachments that it has already announced are still fetched.
    pub fn stop_reading(&self, mailbox: &MailboxId) -> Result<()> {
        self.changes.borrow_mut().mailboxes = true;
        Ok(self.db.mailboxes().stop(mailbox)?)
    }
}
