//! Pages of the mailboxes that the device reads. A page's messages and its cursor are stored in one transaction.

use std::time::Duration;

use swarmpost_base::{MailboxId, SigningKey, WallTime};
use swarmpost_envelope::{Identity, KNOWN_FORMATS, MailboxKeys, OpenError, Opened};
use swarmpost_store::{Keys, Left, Mailbox, Place, Unopened};
use swarmpost_wire::mail::{Cursor, Item, ItemKind, Page, Tag};
use swarmpost_wire::record::Known;

use crate::take::Arrival;
use crate::{Event, Result, Tx, stored};

/// The most heads that are kept for a later release to open. Anyone can send them, so they have a bound: 35 MB.
pub const UNOPENED_HEADS_MAX: u32 = 4096;

/// The formats that were known when the kept heads were last tried.
pub(crate) const FORMATS_TRIED: &str = "formats tried";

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
    /// Whether it must be read in order, as a released group's must: a notice in it decides if later posts count.
    pub in_order: bool,
    /// For a group, the record that `key` is of.
    pub record: Option<Known>,
    /// How far it has been read.
    pub cursor: Cursor,
}

/// How much of a mailbox can be dropped with nothing lost.
pub struct DropPoint {
    /// The number of the last item that can go.
    pub through: u64,
    /// The cursor that vouches for it.
    pub cursor: Cursor,
    /// How many heads are only in the swarm, because this release could neither open nor keep them.
    pub left: u64,
}

/// What the engine needs in order to read mailboxes.
pub struct Incoming<'a>(pub(crate) &'a Tx<'a>);

impl Incoming<'_> {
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

    /// Hears that a mailbox's key was refused. Returns whether another may be found.
    pub fn key_refused(&self, name: &MailboxId) -> Result<bool> {
        match self.0.db.mailboxes().get(name)?.keys {
            Keys::Group(key) => self.0.groups().doubt(&key),
            _ => Ok(true),
        }
    }

    /// Takes a page in, and moves the cursor past it.
    ///
    /// Returns `None`, and stores nothing, if the page starts beyond the cursor: that would skip mail.
    pub fn take_page(&self, name: &MailboxId, page: &Page) -> Result<Option<Digests>> {
        let tx = self.0;
        let mut mailbox = tx.db.mailboxes().get(name)?;
        if page.after > mailbox.cursor.number {
            return Ok(None);
        }
        self.count_gone(&mut mailbox, page)?;
        if let Some(mark) = page.loss
            && mailbox.loss.replace(mark.0) != Some(mark.0)
        {
            self.note_loss(&mut mailbox)?;
        }
        let keys = self.opening_keys(&mailbox.keys)?;
        let expires_at = tx.wall() + Duration::from_secs(page.expires_in_seconds.into());
        let before_items = page.after.saturating_add(page.gone());
        // Another process may be ahead, and in another history. So even what lies behind the cursor is judged by its ID.
        let digests = (1..).zip(&page.items).map(|(place, item)| {
            self.take_item(&mut mailbox, &keys, item, before_items.saturating_add(place), expires_at)
        });
        let digests = digests.collect::<Result<_>>()?;
        if page.next() >= mailbox.cursor.number {
            (mailbox.cursor, mailbox.waiting) =
                (Place { number: page.next(), tag: page.tag.0 }, page.remaining);
        }
        tx.db.mailboxes().put(&mailbox)?;
        if page.end && *name == tx.identity().mailbox() {
            tx.note_sync()?;
        }
        if page.end {
            self.deliver_unmet(name)?;
            tx.unless_rejected(|| tx.groups().reached_end(&mailbox))?;
        }
        Ok(Some(digests))
    }

    /// Hears that `cursor`, or what is held ahead of it, is not of the mailbox's present history. All is read again, and what was seen is hidden.
    pub fn diverged(&self, name: &MailboxId, cursor: Cursor) -> Result<()> {
        let mailboxes = self.0.db.mailboxes();
        let mut mailbox = mailboxes.get(name)?;
        // Otherwise another process has moved it since, and the next request will show whether that one holds.
        if cursor_of(&mailbox) == cursor {
            mailbox.rewind();
            mailbox.repeated_through = 0;
            self.note_loss(&mut mailbox)?;
            self.0.changes.borrow_mut().mailboxes = true;
            self.0.db.ahead().discard(name, u64::MAX)?;
            mailboxes.forget_numbers(name)?;
            mailboxes.put(&mailbox)?;
        }
        Ok(())
    }

    /// Where a drop must stop, if the swarm has said that the items up to number `gone` are gone.
    pub fn drop_point(&self, name: &MailboxId, gone: u64) -> Result<DropPoint> {
        let mut mailbox = self.0.db.mailboxes().get(name)?;
        if mailbox.left.take_if(|left| left.last <= gone).is_some() {
            self.0.db.mailboxes().put(&mailbox)?;
        }
        let needed = self.0.db.mailboxes().first_without_parts(name, gone)?;
        let needed = needed.into_iter().chain(mailbox.left.map(|left| left.first));
        let through = needed.map(|number| number.saturating_sub(1)).fold(mailbox.cursor.number, u64::min);
        Ok(DropPoint {
            through,
            cursor: cursor_of(&mailbox),
            left: mailbox.left.map_or(0, |left| left.count),
        })
    }

    /// If another release has had the store, tries the heads that it kept, and reads again those that it left.
    pub fn open_kept(&self) -> Result<()> {
        let (tx, mailboxes) = (self.0, self.0.db.mailboxes());
        if tx.db.setting(FORMATS_TRIED)? == Some(KNOWN_FORMATS) {
            return Ok(());
        }
        for mut mailbox in mailboxes.all()? {
            let keys = self.opening_keys(&mailbox.keys)?;
            for Unopened { number, id, parts, expires_at, head, .. } in mailboxes.take_kept(&mailbox.name)? {
                let item = Item { id, kind: ItemKind::Head { parts }, body: head };
                self.take_item(&mut mailbox, &keys, &item, number, expires_at)?;
            }
            if mailbox.left.is_some() {
                mailbox.rewind();
            }
            mailboxes.put(&mailbox)?;
        }
        Ok(tx.db.set_setting(FORMATS_TRIED, &KNOWN_FORMATS)?)
    }

    fn take_item(
        &self,
        mailbox: &mut Mailbox,
        keys: &[MailboxKeys],
        item: &Item,
        number: u64,
        expires_at: WallTime,
    ) -> Result<Option<[u8; 32]>> {
        let passed = number <= mailbox.cursor.number;
        match (open_with_any(keys, item), item.kind) {
            (Ok(opened), _) => {
                let (digest, repeated) = (opened.content.digest(), number <= mailbox.repeated_through);
                let arrival =
                    Arrival { mailbox: mailbox.name, id: item.id, number, expires_at, passed, repeated };
                return self.0.take_head(&arrival, opened, digest).map(|()| Some(digest));
            }
            (Err(OpenError::Unsupported), ItemKind::Head { parts }) => {
                let head = Unopened {
                    mailbox: mailbox.name,
                    number,
                    id: item.id,
                    parts,
                    expires_at,
                    head: item.body.clone(),
                };
                if !self.0.db.mailboxes().keep(&head, UNOPENED_HEADS_MAX)? {
                    let left = mailbox.left.get_or_insert(Left { first: number, last: number, count: 0 });
                    (left.first, left.last) = (left.first.min(number), left.last.max(number));
                    left.count += u64::from(!passed);
                }
            }
            (Err(_), _) => mailbox.unreadable += u64::from(!passed && number > mailbox.counted_through),
        }
        Ok(None)
    }

    /// Counts, once each, the items that were gone before this device could fetch them.
    fn count_gone(&self, mailbox: &mut Mailbox, page: &Page) -> Result<()> {
        let counted = mailbox.cursor.number.max(mailbox.counted_through);
        let [dropped, gone] =
            [page.dropped, page.gone()].map(|count| page.after.saturating_add(count).saturating_sub(counted));
        mailbox.dropped = mailbox.dropped.saturating_add(dropped);
        mailbox.expired = mailbox.expired.saturating_add(gone - dropped);
        if gone > 0 {
            self.0.unless_rejected(|| self.0.groups().missed(&mailbox.name))?;
        }
        Ok(())
    }

    fn note_loss(&self, mailbox: &mut Mailbox) -> Result<()> {
        mailbox.losses += 1;
        self.0.emit(Event::Loss { mailbox: mailbox.name });
        self.0.groups().check_list()
    }

    fn followed(&self, mailbox: &Mailbox) -> Result<Option<Followed>> {
        let found = match mailbox.keys {
            Keys::Person(seed) => Some((SigningKey::from_seed(seed), None)),
            Keys::Shared(keys) => Some((SigningKey::from_seed(keys.read), None)),
            Keys::Group(key) => self.0.groups().reader(&key)?.map(|(key, known)| (key, Some(known))),
        };
        let (name, shared, cursor) =
            (mailbox.name, !matches!(mailbox.keys, Keys::Person(_)), cursor_of(mailbox));
        let in_order = matches!(mailbox.keys, Keys::Shared(_));
        Ok(found.map(|(key, record)| Followed { mailbox: name, key, shared, in_order, record, cursor }))
    }

    pub(crate) fn opening_keys(&self, keys: &Keys) -> Result<Vec<MailboxKeys>> {
        Ok(match keys {
            Keys::Person(seed) => vec![MailboxKeys::Person(Identity::from_seed(*seed))],
            Keys::Shared(keys) => vec![MailboxKeys::Group(stored::group_keys(keys))],
            Keys::Group(key) => self.0.groups().opening_keys(key)?,
        })
    }
}

/// Opens a head with the first of `keys` that it is sealed with.
pub(crate) fn open_with_any(keys: &[MailboxKeys], head: &Item) -> Result<Opened, OpenError> {
    let mut tries = keys.iter().map(|keys| swarmpost_envelope::open(keys, head));
    tries.find(|opened| *opened != Err(OpenError::Unreadable)).unwrap_or(Err(OpenError::Unreadable))
}

fn cursor_of(mailbox: &Mailbox) -> Cursor {
    Cursor { number: mailbox.cursor.number, tag: Tag(mailbox.cursor.tag) }
}

impl Tx<'_> {
    /// The engine's way to the mailboxes that are read.
    pub fn incoming(&self) -> Incoming<'_> {
        Incoming(self)
    }

    /// Reads a mailbox from now on, from its start or from where the device left off.
    pub fn start_reading(&self, keys: &MailboxKeys) -> Result<()> {
        self.changes.borrow_mut().mailboxes = true;
        Ok(self.db.mailboxes().start(&Mailbox::new(keys.mailbox(), stored::keys(keys)))?)
    }

    /// Stops reading a mailbox. Attachments that it has already announced are still fetched.
    pub fn stop_reading(&self, mailbox: &MailboxId) -> Result<()> {
        self.changes.borrow_mut().mailboxes = true;
        Ok(self.db.mailboxes().stop(mailbox)?)
    }
}
