//! What a mime asks for, and what it makes of the answers. It does no I/O.

use std::collections::{HashSet, VecDeque};

use swarmpost_base::{Extras, MailboxId, MessageId, SigningKey};
use swarmpost_wire::{
    link::Priority,
    mail::{Cursor, Fetch, ItemKind, Op, PartRange, ROUTINE, Reply, Request, Span},
    record::{Known, RecordPage},
};

/// These three are what a client asks for on a good link.
const NEWEST_OWN: u16 = 53;
const BEHIND_BYTES: u32 = 48 * 1024;
const JOB_PARTS: u16 = 16;

/// One mailbox, as its client has it when the run begins.
pub struct Mailbox {
    pub id: MailboxId,
    pub key: SigningKey,
    /// The key after the changes that were made while it slept, if they have put somebody out.
    pub next_key: Option<SigningKey>,
    pub record: Option<Known>,
    pub cursor: Cursor,
    pub is_shared: bool,
    /// A record that is read whenever this mailbox's has changed.
    pub announces: Option<(MailboxId, Known)>,
}

pub enum Errand {
    Fetch(Fetching),
    /// The files of a mailbox, each with its count of parts.
    Files(usize, VecDeque<(MessageId, u16)>),
    Record(MailboxId, Known, Priority, Vec<RecordPage>),
}

/// A changed record's pages, with the mailbox and what was known of it.
pub type Change = (MailboxId, Known, Vec<RecordPage>);

#[derive(Default)]
pub struct Fetching {
    mailbox: usize,
    is_routine: bool,
    /// The numbers before and after what the newest left out, if this is the request for that.
    gap: Option<(Cursor, u64)>,
    /// What this try has brought.
    record: Vec<RecordPage>,
    lowest: Option<u64>,
    highest: Cursor,
    heads: Vec<(MessageId, u16)>,
}

/// What follows from a reply.
#[derive(PartialEq)]
pub enum Heard {
    More,
    Last,
    Refusal,
}

#[derive(Default)]
pub struct Errands {
    mailboxes: Vec<Mailbox>,
    /// The places of those that are being fetched.
    busy: HashSet<usize>,
    /// Those that are to be asked for now.
    pub new: Vec<Errand>,
    /// Messages that have come whole.
    pub arrived: Vec<(MailboxId, MessageId)>,
    /// Likewise records.
    pub changes: Vec<Change>,
}

impl Errands {
    pub fn new(mailboxes: Vec<Mailbox>) -> Self {
        Self { mailboxes, ..Self::default() }
    }

    /// Has every mailbox fetched that is not being fetched already.
    pub fn poll(&mut self, is_routine: bool) {
        for mailbox in 0..self.mailboxes.len() {
            if self.busy.insert(mailbox) {
                self.new.push(Errand::Fetch(Fetching { mailbox, is_routine, ..Fetching::default() }));
            }
        }
    }

    pub fn is_for_group(&self, errand: &Errand) -> bool {
        matches!(errand, Errand::Fetch(fetching) if self.mailboxes[fetching.mailbox].is_shared)
    }

    /// Begins a try. Returns what goes into its onion, and whether any member will do.
    pub fn request(&self, errand: &mut Errand) -> (Request, Extras, Option<&SigningKey>, Priority, bool) {
        let mut extras = Extras::default();
        match errand {
            Errand::Fetch(fetching) => {
                let Fetching { mailbox: place, is_routine, gap, .. } = *fetching;
                *fetching = Fetching { mailbox: place, is_routine, gap, ..Fetching::default() };
                let Mailbox { id: mailbox, ref key, record, cursor, is_shared, .. } = self.mailboxes[place];
                let (count, priority) =
                    if is_shared { (1, Priority::Group) } else { (NEWEST_OWN, Priority::Newest) };
                let span = Span::Latest { count, behind_bytes: BEHIND_BYTES };
                let (fetch, priority) = match gap {
                    None => (Fetch { cursor, span, ..Fetch::default() }, priority),
                    Some((cursor, end)) => {
                        let limit = Some((end - cursor.number) as u32);
                        (Fetch { cursor, limit, ..Fetch::default() }, Priority::Backlog)
                    }
                };
                if is_routine {
                    extras.set(ROUTINE, &());
                }
                let request = Request { mailbox, op: Op::Fetch(Fetch { record, ..fetch }) };
                (request, extras, Some(key), priority, is_shared)
            }
            Errand::Files(place, files) => {
                let Mailbox { id: mailbox, ref key, .. } = self.mailboxes[*place];
                let ranges =
                    files.iter().map(|&(id, count)| PartRange { id, first: 0, count, skip_bytes: 0 });
                (
                    Request { mailbox, op: Op::Parts(ranges.collect()) },
                    extras,
                    Some(key),
                    Priority::Part,
                    true,
                )
            }
            &mut Errand::Record(mailbox, known, priority, ref mut pages) => {
                pages.clear();
                (Request { mailbox, op: Op::GetRecord(known) }, extras, None, priority, true)
            }
        }
    }

    pub fn hear(&mut self, errand: &mut Errand, reply: Reply) -> Heard {
        let until = |is_last| if is_last { Heard::Last } else { Heard::More };
        match (errand, reply) {
            (Errand::Fetch(fetching), Reply::Record(page)) => {
                let is_last = page.end;
                fetching.record.push(*page);
                if is_last { self.take_record(fetching) } else { Heard::More }
            }
            (Errand::Fetch(fetching), Reply::Page(page)) => {
                fetching.lowest = Some(fetching.lowest.map_or(page.after, |lowest| lowest.min(page.after)));
                if page.next() >= fetching.highest.number {
                    fetching.highest = page.cursor();
                }
                for item in &page.items {
                    match item.kind {
                        ItemKind::Head { parts: parts @ 1.. }
                        | ItemKind::LabelledHead { parts: parts @ 1.. } => {
                            fetching.heads.push((item.id, parts));
                        }
                        _ => self.arrived.push((self.mailboxes[fetching.mailbox].id, item.id)),
                    }
                }
                let is_last = page.end || fetching.gap.is_some_and(|(_, end)| page.next() >= end);
                if is_last {
                    self.end_fetch(fetching);
                }
                until(is_last)
            }
            (Errand::Files(place, files), Reply::Part { id, index, .. }) => {
                let whole = files.pop_front_if(|file| *file == (id, index + 1));
                self.arrived.extend(whole.map(|_| (self.mailboxes[*place].id, id)));
                until(files.is_empty())
            }
            (Errand::Record(mailbox, known, _, pages), Reply::Record(page)) => {
                let is_last = page.end;
                pages.push(*page);
                self.changes.extend(is_last.then(|| (*mailbox, *known, std::mem::take(pages))));
                until(is_last)
            }
            _ => Heard::Refusal,
        }
    }

    /// Mail follows a record only if the read key is the same. Otherwise it is asked for again.
    fn take_record(&mut self, fetching: &mut Fetching) -> Heard {
        let (mailbox, pages) = (&mut self.mailboxes[fetching.mailbox], std::mem::take(&mut fetching.record));
        let Some(new) = pages.first().and_then(|page| page.record.as_ref()) else { return Heard::Refusal };
        let (id, has_new_key) = (new.id(), new.record.reader != mailbox.key.public());
        self.changes.extend(mailbox.record.map(|known| (mailbox.id, known, pages)));
        mailbox.record = mailbox.record.map(|known| Known { id, ..known });
        if let Some(key) = mailbox.next_key.take_if(|_| has_new_key) {
            mailbox.key = key;
            self.new.push(Errand::Fetch(std::mem::take(fetching)));
        }
        let announced = mailbox.announces.take();
        self.new
            .extend(announced.map(|(book, known)| Errand::Record(book, known, Priority::Group, Vec::new())));
        if has_new_key { Heard::Last } else { Heard::More }
    }

    fn end_fetch(&mut self, fetching: &mut Fetching) {
        let (place, mut job) = (fetching.mailbox, VecDeque::new());
        for file in fetching.heads.drain(..) {
            job.push_back(file);
            if job.iter().map(|(_, parts)| parts).sum::<u16>() >= JOB_PARTS {
                self.new.push(Errand::Files(place, std::mem::take(&mut job)));
            }
        }
        self.new.extend((!job.is_empty()).then_some(Errand::Files(place, job)));
        if fetching.gap.is_none() {
            let before = std::mem::replace(&mut self.mailboxes[place].cursor, fetching.highest);
            if let Some(end) = fetching.lowest.filter(|&lowest| lowest > before.number) {
                let gap = Fetching { mailbox: place, gap: Some((before, end)), ..Fetching::default() };
                return self.new.push(Errand::Fetch(gap));
            }
        }
        self.busy.remove(&place);
    }
}
