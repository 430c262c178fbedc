//! Keeping this device in step with the book: a worker reads it, and the registrar also writes what it lacks.

use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, WallTime, codec};
use swarmpost_group::Secret;
use swarmpost_group::tracker::is_time_to_repeat;
use swarmpost_staff::sheet::fold;
use swarmpost_staff::{BULK_ROWS, BookKey, Entry, Registry, Rows, Teams, log, revoked};
use swarmpost_store::Setting;
use swarmpost_wire::held::Held;
use swarmpost_wire::keeping::Age;
use swarmpost_wire::mail::Op;
use swarmpost_wire::record::{IS_BOOK, Known, Put, RecordId, RecordPage, Shelves, SignedRecord, Slot};

use super::lists::Rosters;
use super::teams::all_staff;
use super::{PEOPLE, Staff};
use crate::Result;
use crate::social::{Task, TaskName, Urgency};
use crate::table::{Kind, Table};

/// The IDs of rows of which the book lacks something.
pub(super) const UNPUBLISHED: Table<String> = Table::new(Kind::Unpublished);
const STATE: Setting<State> = Setting::new("state of the book");
/// It may be megabytes, so it is loaded only when it has changed.
const RECORD: Setting<Held> = Setting::new("record of the book");
/// Present once what earlier releases kept out of the book is bound for it.
const HAS_OLD_ROWS: Setting<bool> = Setting::new("the book's second version is published");
/// Present while a worker has read the book since the all-staff list last changed.
const IS_AS_NEW_AS_LIST: Setting<bool> = Setting::new("book is as new as the list");
const KEEPING: Setting<BookKeeping> = Setting::new("how the book is kept");
/// Present once a registrar has asked for its staff's locks, since the last loss that it has heard of.
const HAS_ASKED_LOCKS: Setting<bool> = Setting::new("locks are read for the book");
/// Present only on the lab's thin workers, who keep no row.
const IS_FORGONE: Setting<()> = Setting::new("book is not kept");
/// Present while the book's log has not led to its record, so that the slots themselves must be fetched.
const LACKS_SLOTS: Setting<()> = Setting::new("book's log is not enough");
const IS_FULL: Setting<()> = Setting::new("book is full");
/// About so many colleagues keep each lock that shuts somebody out. Any of them puts it back after a restore of every node.
const WITNESSES: u64 = 64;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct State {
    /// It is fetched until an answer comes to a request that was made after the last doubt.
    doubts: u32,
    doubts_answered: u32,
    /// The record that is held.
    id: RecordId,
    /// The last of its ancestors whose entries have been taken in.
    opened: u32,
    /// The highest epoch that has been seen.
    epoch: u32,
    /// For a registrar: whether it is sealed for an earlier key of the all-staff list, or has lost shelves.
    is_outdated: bool,
    renewed_at: WallTime,
}

/// What the book's swarm last said of it.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct BookKeeping {
    /// Whether it may lack a revocation, since the swarm has had a loss. Only the registrar can end that.
    may_lack: bool,
    /// That in which its record came into force.
    age: Option<Age>,
    /// Whether it has a revocation that the loss of one swarm would undo.
    awaits_mirror: bool,
}

impl Staff<'_> {
    /// Whether the book may lack a revocation, by its swarm's last answer.
    pub(crate) fn may_book_lack(self) -> Result<bool> {
        Ok(self.book_keeping()?.may_lack)
    }

    /// Whether a revocation that the registrar has written has yet to reach a mirror.
    pub(super) fn awaits_book_mirror(self) -> Result<bool> {
        Ok(self.is_registrar()? && self.book_keeping()?.awaits_mirror)
    }

    /// Whether the book's swarm has a record, and waits for this registrar's word that it is whole.
    pub(super) fn awaits_vouching(self) -> Result<bool> {
        let BookKeeping { may_lack, age, .. } = self.book_keeping()?;
        Ok(may_lack && age.is_some() && self.is_registrar()?)
    }

    fn book_keeping(self) -> Result<BookKeeping> {
        Ok(self.0.setting(KEEPING)?.unwrap_or_default())
    }

    /// Has the book fetched, if this device is to have one.
    pub(crate) fn read_book_again(self) -> Result<()> {
        let Some(by) = self.organisation()? else { return Ok(()) };
        if self.is_registrar()? || !self.0.groups().post_keys(&all_staff(&by))?.is_empty() {
            self.change_book(|state| state.doubts = state.doubts.wrapping_add(1))?;
        }
        self.want_dates_again()
    }

    /// The same for a worker, unless it is to be read once the all-staff list has answered.
    pub(crate) fn check_book(self) -> Result<()> {
        let Some(by) = self.organisation()? else { return Ok(()) };
        let is_announced = self.0.setting(IS_AS_NEW_AS_LIST)?.is_some()
            && self.0.groups().is_sure_of(&all_staff(&by))?
            && !self.may_book_lack()?;
        if is_announced || self.is_registrar()? { self.want_dates_again() } else { self.read_book_again() }
    }

    /// Has the next fetch ask for the book, whatever the all-staff list shows.
    pub(crate) fn forget_that_book_is_new(self) -> Result<()> {
        Ok(self.0.db.remove_setting(IS_AS_NEW_AS_LIST)?)
    }

    /// Hears that a group has another record. That is how a worker learns that the book has changed.
    pub(crate) fn hear_of_record(self, group: &PublicKey, has_new_key: bool) -> Result<()> {
        self.expect(*group, [])?;
        match self.organisation()? {
            None if *group == self.own_list() => self.become_registrar(),
            None => Ok(()),
            Some(by) if *group != all_staff(&by) => Ok(()),
            Some(_) if self.is_registrar()? => {
                self.seek_strays()?;
                self.change_book(|state| state.is_outdated |= has_new_key)
            }
            Some(_) => {
                self.0.db.remove_setting(IS_AS_NEW_AS_LIST)?;
                self.read_book_again()
            }
        }
    }

    /// Has the book fetched, and for a worker the key that opens it checked.
    pub(crate) fn ask_for_revocations(self) -> Result<()> {
        let Some(by) = self.organisation()? else { return Ok(()) };
        if !self.is_registrar()? {
            self.0.groups().check_record(&all_staff(&by))?;
        }
        self.read_book_again()
    }

    /// Whether that has yet to be answered. No revocation is in force until the list has changed after the book. So a
    /// list that is as it was answers for a book that `is_late`.
    pub(crate) fn are_revocations_coming(self, is_late: bool) -> Result<bool> {
        let Some(by) = self.organisation()? else { return Ok(false) };
        if self.is_registrar()? {
            return Ok(self.is_book_in_doubt()? || self.is_recovering()?);
        }
        let (groups, list) = (self.0.groups(), all_staff(&by));
        let is_same = is_late
            && self.0.setting(IS_AS_NEW_AS_LIST)?.is_some()
            && groups.is_sure_of(&list)?
            && !groups.is_record_coming(&list)?;
        // Whoever is out of the list cannot open the book.
        Ok(groups.is_member(&list)? && (self.may_book_lack()? || self.is_book_coming()? && !is_same))
    }

    /// Where it is, if this device can open it.
    pub(crate) fn open_book(self) -> Result<Option<MailboxId>> {
        let Some(by) = self.organisation()? else { return Ok(None) };
        Ok((self.is_registrar()? || self.0.groups().is_member(&all_staff(&by))?).then_some(by.book))
    }

    pub(crate) fn is_book_in_doubt(self) -> Result<bool> {
        self.book_state().map(|state| state.doubts != state.doubts_answered)
    }

    /// Whether it is being found or fetched, or is here and waits for the list's new key.
    pub(super) fn is_book_coming(self) -> Result<bool> {
        let (Some(by), state) = (self.organisation()?, self.book_state()?) else { return Ok(false) };
        let groups = self.0.groups();
        let is_shut = state.opened != state.id.number && groups.is_member(&all_staff(&by))?;
        // A restored device finds the list in its list of groups, and asks for the book once it has that one's key.
        let is_unasked =
            state.doubts == 0 && (groups.is_list_in_doubt()? || groups.is_unread(&all_staff(&by))?);
        Ok(self.is_book_in_doubt()? || is_shut || is_unasked)
    }

    /// A worker's mail never waits for the book's swarm, if that is down.
    pub(super) fn book_urgency(self) -> Result<Option<Urgency>> {
        if !self.is_registrar()? {
            return Ok(self.is_book_in_doubt()?.then_some(Urgency::Optional));
        }
        Ok((self.is_book_in_doubt()? || self.is_book_behind()? || self.is_polling_book()?)
            .then_some(Urgency::Plain))
    }

    /// Whether it is read only so that a sync lasts until a mirror has it, and the map names it.
    pub(crate) fn is_polling_book(self) -> Result<bool> {
        Ok((self.awaits_book_mirror()? || self.awaits_naming()?)
            && !self.is_book_in_doubt()?
            && !self.is_book_behind()?)
    }

    fn is_book_behind(self) -> Result<bool> {
        let (Some(by), state) = (self.organisation()?, self.book_state()?) else { return Ok(false) };
        let is_old = state.is_outdated
            || self.may_book_lack()? && self.may_vouch()?
            || is_time_to_repeat(state.renewed_at, self.0.wall());
        Ok((is_old && state.id.number > 0 || !UNPUBLISHED.is_empty(self.0)?)
            && !self.0.groups().post_keys(&all_staff(&by))?.is_empty())
    }

    /// Another of the registrar's devices may have revoked somebody, in a record that is lost. Their lock outlives that.
    pub(super) fn ask_locks_after_loss(self) -> Result<()> {
        if !self.awaits_vouching()? || self.0.setting(HAS_ASKED_LOCKS)?.is_some() {
            return Ok(());
        }
        let mut staff = PEOPLE.all(self.0)?.into_iter().filter_map(|person| person.entry.active());
        staff.try_for_each(|address| self.0.locks().sweep(address))?;
        self.look_at_unnamed()?;
        self.note_writing_back()?;
        self.0.set_setting(HAS_ASKED_LOCKS, &true)
    }

    /// Hears of a loss. No lock that was read before it counts for the book.
    pub(crate) fn forget_asked_locks(self) -> Result<()> {
        Ok(self.0.db.remove_setting(HAS_ASKED_LOCKS)?)
    }

    /// Whether each of those locks has answered.
    fn may_vouch(self) -> Result<bool> {
        Ok(!self.awaits_vouching()?
            || self.0.setting(HAS_ASKED_LOCKS)?.is_some() && !self.0.locks().is_looking()?)
    }

    pub(crate) fn book_task(self) -> Result<Option<Task>> {
        let (tx, state) = (self.0, self.book_state()?);
        let Some(by) = self.organisation()? else { return Ok(None) };
        let task = |op, key| Task::other(TaskName::Book, by.book, op, key, state.doubts);
        if self.is_book_in_doubt()? || self.is_polling_book()? {
            let needs_slots =
                state.id.number == 0 || self.is_registrar()? || tx.setting(LACKS_SLOTS)?.is_some();
            let shelves = if needs_slots { Shelves::ALL } else { log::SHELVES };
            return Ok(Some(task(Op::GetRecord(Known { id: state.id, shelves }), None)));
        }
        let is_due = self.is_registrar()? && self.is_book_behind()?;
        let Some(list_key) = tx.groups().post_keys(&all_staff(&by))?.pop().filter(|_| is_due) else {
            return Ok(None);
        };
        let mut people = Vec::new();
        // An order goes alone, so that it neither waits for an import nor is refused with one.
        let ordered = self.unpublished_orders(BULK_ROWS)?;
        for id in if ordered.is_empty() { UNPUBLISHED.some(tx, BULK_ROWS as u32)? } else { ordered } {
            match self.person(&id)? {
                Some(person) => people.push(person),
                // A repair has lost it.
                None => UNPUBLISHED.remove(tx, fold(&id).as_bytes())?,
            }
        }
        let (registry, held) = (Registry::of(tx.identity()), self.book_record()?);
        let entries = Vec::from_iter(people.iter().map(|person| person.entry.clone()));
        let next = match self.book_keeping()? {
            BookKeeping { may_lack: true, age, .. } if entries.is_empty() && self.may_vouch()? => {
                registry.vouching(&held, &list_key, state.epoch, age)
            }
            _ => registry.with(&held, &list_key, state.epoch, &entries, &self.teams_for_book(&people)),
        };
        let put = next.upload(held.id().number, Shelves::default());
        Ok(put.into_iter().next().map(|put| task(Op::PutRecord(put.into()), Some(registry.admin().clone()))))
    }

    /// Whether the book's swarm has refused its last write for want of room.
    pub(crate) fn is_book_full(self) -> Result<bool> {
        Ok(self.0.setting(IS_FULL)?.is_some() && !UNPUBLISHED.is_empty(self.0)?)
    }

    pub(crate) fn note_book_full(self) -> Result<()> {
        self.0.set_setting(IS_FULL, &())
    }

    pub(crate) fn book_put_answered(self, put: &Put, is_taken: bool) -> Result<()> {
        self.0.db.remove_setting(IS_FULL)?;
        let held = self.book_record()?;
        let shuts_out = held.record().is_some_and(|old| old.record.poster != put.record.record.poster);
        let next = held.followed_by(put.record.clone(), put.slots.clone());
        if !is_taken || next.lacking() != Shelves::default() {
            return self.read_book_again();
        }
        self.change_book(|state| state.renewed_at = self.0.wall())?;
        let keeping = self.book_keeping()?;
        let may_lack = keeping.may_lack;
        if shuts_out {
            self.0.set_setting(KEEPING, &BookKeeping { awaits_mirror: true, ..keeping })?;
        }
        self.adopt_book(&next)?;
        if may_lack && UNPUBLISHED.is_empty(self.0)? { self.read_book_again() } else { Ok(()) }
    }

    /// The swarm's book stands, even if it is older than the one held. Entries merge, so nothing known is lost by that.
    pub(crate) fn take_book(self, doubts: u32, known: Known, pages: Vec<RecordPage>) -> Result<()> {
        let (Some(by), state) = (self.organisation()?, self.book_state()?) else { return Ok(()) };
        let (record, lacking) =
            pages.first().map(|page| (page.record.clone(), page.lacking)).unwrap_or_default();
        if known.id != state.id {
            return Ok(());
        }
        let (said, is_forgone) =
            (pages.last().and_then(RecordPage::keeping), self.0.setting(IS_FORGONE)?.is_some());
        let id = record.as_ref().map(|it| it.id()).unwrap_or_default();
        let is_news = id != state.id || lacking != Shelves::default() || state.opened != state.id.number;
        let slots = pages.into_iter().flat_map(|page| page.slots).collect();
        let next = (is_news && !is_forgone).then(|| self.next_book(known, record, slots)).transpose()?;
        let is_short = next.as_ref().is_some_and(|next| next.lacking() != Shelves::default());
        if is_short && known.shelves != Shelves::ALL && id.number > state.id.number {
            self.0.changes.borrow_mut().groups = true;
            return self.0.set_setting(LACKS_SLOTS, &());
        }
        self.0.db.remove_setting(LACKS_SLOTS)?;
        let keeping = BookKeeping {
            may_lack: said.is_none_or(|it| it.whole_in.is_none()),
            age: said.map(|it| it.receipt.age),
            awaits_mirror: said.is_some_and(|it| it.awaits_mirror),
        };
        if keeping != self.book_keeping()? {
            self.0.set_setting(KEEPING, &keeping)?;
            if !keeping.may_lack {
                self.0.db.remove_setting(super::recovery::IS_NEW)?;
                self.forget_asked_locks()?;
            }
        }
        if is_forgone {
            self.change_book(|state| (state.id, state.opened) = (id, id.number))?;
        } else if let Some(next) = next {
            let is_whole = !is_short && lacking == Shelves::default();
            if state.id.number > 0
                && !(is_whole && next.id().number >= state.id.number && next.record().is_some())
            {
                return self.start_book_again();
            }
            if next.is_signed(&by.book) {
                self.adopt_book(&next)?;
            }
        }
        let state = self.book_state()?;
        if state.opened != state.id.number {
            self.0.db.remove_setting(IS_AS_NEW_AS_LIST)?;
            // The list may have been read before it had the book's new key.
            self.0.groups().doubt(&all_staff(&by))?;
        } else if state.doubts == doubts && self.0.setting(IS_AS_NEW_AS_LIST)?.is_none() {
            self.0.set_setting(IS_AS_NEW_AS_LIST, &true)?;
        }
        self.change_book(|state| state.doubts_answered = doubts)?;
        if state.doubts == doubts { self.merge_backed_up() } else { Ok(()) }
    }

    /// The book that this device holds, after the answer to `known`.
    fn next_book(self, known: Known, record: Option<SignedRecord>, fetched: Vec<Slot>) -> Result<Held> {
        let Some(record) = record else { return Ok(Held::default()) };
        let (held, mut slots) = (self.book_record()?, Vec::new());
        if known.shelves != Shelves::ALL
            && let Some(key) = self.book_key(&Held::default().followed_by(record.clone(), []))?
        {
            slots = log::replay(&held, &key, &fetched);
        }
        slots.extend(fetched);
        Ok(held.followed_by(record, slots))
    }

    pub(crate) fn forgo_book(self) -> Result<()> {
        self.0.set_setting(IS_FORGONE, &())
    }

    /// For a book that its swarm has lost some of, or a device that has.
    pub(super) fn start_book_again(self) -> Result<()> {
        if self.organisation()?.is_none() {
            return Ok(());
        }
        self.0.db.remove_setting(RECORD)?;
        self.change_book(|state| (state.id, state.opened) = (RecordId::default(), 0))?;
        if self.is_registrar()? {
            let mut all = PEOPLE.all(self.0)?.into_iter();
            all.try_for_each(|person| self.publish(&person.entry))?;
            self.0.locks().look_at(|_| true)?;
        }
        self.read_book_again()
    }

    pub(super) fn publish(self, entry: &Entry) -> Result<()> {
        self.0.changes.borrow_mut().groups = true;
        UNPUBLISHED.put(self.0, fold(&entry.id).as_bytes(), &entry.id)
    }

    /// The registrar's other devices can withdraw only the invites that the book has, and outsiders go by its open shelf.
    /// Every device would fetch a row again, so its teams are added only if their groups do not show them.
    pub(super) fn publish_old_rows(self) -> Result<()> {
        if self.0.setting(HAS_OLD_ROWS)?.is_some() {
            return Ok(());
        }
        let (held, mut rosters) = (self.book_record()?, Rosters::default());
        for person in PEOPLE.all(self.0)? {
            let is_invited = person.entry.holder.is_none() && !person.entry.ruling.is_revoked;
            if is_invited
                || !revoked::agree(&held, &person.entry)
                || !self.missing_from(&person, &mut rosters)?.is_empty()
            {
                self.publish(&person.entry)?;
            }
        }
        self.change_book(|state| state.is_outdated |= is_first_version(&held))?;
        self.0.set_setting(HAS_OLD_ROWS, &true)
    }

    /// Stores a record, and takes in its new entries if the device has the key.
    fn adopt_book(self, held: &Held) -> Result<()> {
        let (tx, state, is_registrar) = (self.0, self.book_state()?, self.is_registrar()?);
        if held.id() != state.id {
            tx.set_setting(RECORD, held)?;
            self.change_book(|state| state.id = held.id())?;
        }
        let Some(key) = self.book_key(held)? else { return Ok(()) };
        let is_outdated = self.list_keys()?.last().is_none_or(|key| BookKey::of(held, key).is_none())
            || key.epoch < state.epoch
            || held.lacking() != Shelves::default()
            || is_first_version(held);
        self.change_book(|state| {
            (state.opened, state.epoch, state.is_outdated) =
                (held.id().number, state.epoch.max(key.epoch), is_outdated)
        })?;
        let (was_writing, had_orders) = (!UNPUBLISHED.is_empty(tx)?, !self.unpublished_orders(1)?.is_empty());
        let (Rows { entries, former_names, .. }, mut changed) = (key.rows(held, state.opened), Vec::new());
        if !is_registrar {
            self.review_unlisted(&entries, state.opened == 0)?;
        }
        self.organisation()?.map_or(Ok(()), |by| tx.groups().note_if_rebuilt(by.book, held))?;
        for entry in &entries {
            let old = self.person(&entry.id)?;
            let merged = match &old {
                None => entry.clone(),
                Some(old) if self.is_in_book(&entry.id)? => old.entry.merged(entry),
                Some(old) => self.uphold_order(&old.entry, old.entry.merged(entry))?,
            };
            if is_registrar && merged == *entry && revoked::agree(held, entry) {
                UNPUBLISHED.remove(tx, fold(&entry.id).as_bytes())?;
            } else if is_registrar {
                self.publish(&merged)?;
                // Another home may have put them in teams from an older spreadsheet.
                if merged.details != entry.details && entry.holder.is_some() {
                    self.unsettle(&merged, true)?;
                }
            }
            if old.as_ref().is_none_or(|old| old.entry != merged) {
                self.put(old.as_ref(), &self.with_entry(old.clone().unwrap_or_default(), merged.clone()))?;
                changed.push((old.map(|old| old.entry), merged));
            }
        }
        former_names.iter().try_for_each(|(id, name)| self.index(id, name, true))?;
        if is_registrar && !changed.is_empty() {
            // Another of its devices wrote them, or this one before its backup was restored.
            self.doubt_teams(true)?;
            changed.iter().try_for_each(|(old, new)| self.enforce(old.as_ref(), new))?;
        }
        if is_registrar {
            entries.iter().try_for_each(|entry| self.end_order(&entry.id))?;
        }
        self.follow(&changed)?;
        // Readers are told when all orders have been written, and when all else has. The answer to the last write may have been lost.
        if let Some(by) = self.organisation()?.filter(|_| was_writing)
            && (UNPUBLISHED.is_empty(tx)? || had_orders && self.unpublished_orders(1)?.is_empty())
        {
            tx.groups().renew(&all_staff(&by))?;
        }
        self.witness(&changed)
    }

    /// Has this device's share of the locks that have changed fetched, and so kept. A newcomer is spared the past.
    fn witness(self, changed: &[(Option<Entry>, Entry)]) -> Result<()> {
        let (tx, mut people) = (self.0, Vec::new());
        for (old, new) in changed.iter().filter_map(|(old, new)| Some((old.as_ref()?, new))) {
            let has_moved = old.active() == new.active() && old.holder != new.holder;
            people.extend(old.active().filter(|_| has_moved || old.active() != new.active()));
        }
        let staff = if people.is_empty() { 0 } else { PEOPLE.count(tx)? };
        for person in people.into_iter().filter(|person| *person != tx.identity().address()) {
            if tx.random(|random| random.random_range(0..=staff)) <= WITNESSES
                && !tx.locks().is_open(&person)?
            {
                tx.locks().look(person)?;
            }
        }
        Ok(())
    }

    /// The teams of every row that has them in the book.
    pub(super) fn team_marks(self) -> Result<Teams> {
        let held = self.book_record()?;
        Ok(self.book_key(&held)?.map(|key| key.rows(&held, 0).teams).unwrap_or_default())
    }

    pub(super) fn former_names_bytes(self) -> Result<usize> {
        let held = self.book_record()?;
        Ok(self.book_key(&held)?.map_or(0, |key| codec::encoded_len(&key.rows(&held, 0).former_names)))
    }

    fn book_key(self, held: &Held) -> Result<Option<BookKey>> {
        let key = self.list_keys()?.iter().rev().find_map(|key| BookKey::of(held, key));
        let is_registrar = self.is_registrar()?;
        Ok(key.or_else(|| is_registrar.then(|| Registry::of(self.0.identity()).key(held))))
    }

    fn list_keys(self) -> Result<Vec<Secret>> {
        self.organisation()?.map_or(Ok(Vec::new()), |by| self.0.groups().post_keys(&all_staff(&by)))
    }

    fn book_state(self) -> Result<State> {
        Ok(self.0.setting(STATE)?.unwrap_or_default())
    }

    fn book_record(self) -> Result<Held> {
        Ok(self.0.setting(RECORD)?.unwrap_or_default())
    }

    fn change_book(self, change: impl FnOnce(&mut State)) -> Result<()> {
        let mut state = self.book_state()?;
        change(&mut state);
        self.0.changes.borrow_mut().groups = true;
        self.0.set_setting(STATE, &state)
    }
}

/// The map names no such book.
fn is_first_version(held: &Held) -> bool {
    held.record().is_some_and(|record| !record.has_extra(IS_BOOK))
}
