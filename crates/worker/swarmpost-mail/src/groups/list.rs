//! Keeping the account's record, the worker's **list**, in step with this device.

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;
use swarmpost_group::Entry;
use swarmpost_group::account::{AccountRecord, AccountState, Fact, Subject};
use swarmpost_group::tracker::{Standing, Tracker, is_time_to_repeat};
use swarmpost_store::Setting;
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::{Fetch, LossMark, Op};
use swarmpost_wire::record::{Known, Put, RecordId, RecordPage, Shelves};

use super::{Groups, Kept, Task, TaskName, Urgency};
use crate::Result;

const STATE: Setting<ListState> = Setting::new("state of the list");
const RECORD: Setting<Held> = Setting::new("record of the list of groups");

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ListState {
    /// It is fetched until an answer comes to a request that was made after the last doubt.
    pub doubts: u32,
    pub doubts_answered: u32,
    /// Whether the device may know something of a group that the list does not.
    pub is_behind: bool,
    /// The same for contacts, names and blocks. No sync waits for those.
    pub has_news: bool,
    /// Absent while the worker is known to have no list.
    pub renewed_at: Option<WallTime>,
    pub search: Search,
    /// Whether the search found that the list's shard has had a loss.
    pub shard_has_lost: bool,
    /// Whether a sync, and a fetch, have yet to ask how the search went.
    pub untold: [bool; 2],
}

/// What a restored device has yet to ask for.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Search {
    #[default]
    Over,
    List,
    /// The second copy that 0.4.0 kept, since the list is gone.
    Spare,
    /// Whether the list's shard has had a loss, since no group was found.
    Loss,
}

impl ListState {
    fn is_in_doubt(&self) -> bool {
        self.doubts != self.doubts_answered
    }
}

impl Groups<'_> {
    /// Whether this device was restored after a loss and has found no group, so that some may be missing. It says so once.
    pub fn take_lost_list(self) -> Result<bool> {
        self.take_loss(0)
    }

    /// The same for a fetch, which only warns, and so must leave it for a sync too.
    pub fn take_lost_list_in_fetch(self) -> Result<bool> {
        self.take_loss(1)
    }

    /// Whether that has yet to be asked. Other fetches need not write.
    pub fn awaits_first_fetch(self) -> Result<bool> {
        Ok(self.list_state()?.untold[1])
    }

    fn take_loss(self, asker: usize) -> Result<bool> {
        let state = self.list_state()?;
        if !state.untold[asker] || self.is_list_owed()? {
            return Ok(false);
        }
        self.change_list(|state| state.untold[asker] = false)?;
        let own = self.0.db.mailboxes().find(&self.0.identity().mailbox())?;
        let has_lost = own.is_some_and(|own| own.losses > 0) || self.history()? > 0 || state.shard_has_lost;
        Ok(has_lost && self.all()?.is_empty())
    }

    /// Has the list read by a device that knows nothing of it.
    pub(super) fn search_for_list(self) -> Result<()> {
        self.0.changes.borrow_mut().mailboxes = true;
        self.change_list(|state| state.search = Search::List).and_then(|()| self.read_list_again())
    }

    /// Hears the mark on the list's mailbox. No answer about a record has one.
    pub(super) fn take_list_mark(self, loss: Option<LossMark>) -> Result<()> {
        self.change_list(|state| (state.shard_has_lost, state.search) = (loss.is_some(), Search::Over))
    }

    /// Has the list fetched.
    pub fn read_list_again(self) -> Result<()> {
        self.change_list(|state| state.doubts = state.doubts.wrapping_add(1))
    }

    /// Has the list fetched, and so put back if a swarm has lost it, unless this device has never had cause to look.
    /// One that looked and found none goes on looking, since another device may yet put it back.
    pub(crate) fn check_list(self) -> Result<()> {
        let state = self.list_state()?;
        if state.renewed_at.is_some() || state.doubts > 0 { self.read_list_again() } else { Ok(()) }
    }

    /// Has every fetch read the list from now on, even if this device has never had cause to look.
    pub fn watch_list(self) -> Result<()> {
        if self.list_state()?.doubts == 0 { self.read_list_again() } else { Ok(()) }
    }

    pub(crate) fn list_is_behind(self) -> Result<()> {
        self.change_list(|state| state.is_behind = true)
    }

    pub(crate) fn list_has_news(self) -> Result<()> {
        self.change_list(|state| state.has_news = true)
    }

    /// Whether the device has been restored, and has yet to hear what the list says.
    pub(crate) fn is_list_unread(self) -> Result<bool> {
        Ok(matches!(self.list_state()?.search, Search::List | Search::Spare))
    }

    /// Whether mail should wait for the list, which says whom the worker knows and has blocked.
    pub fn awaits_list(self) -> Result<bool> {
        Ok(self.list_state()?.search == Search::List)
    }

    /// A request for the list that carries a higher count was made after now.
    pub(crate) fn list_doubts(self) -> Result<u32> {
        Ok(self.list_state()?.doubts)
    }

    /// Whether the list is to be fetched.
    pub fn is_list_in_doubt(self) -> Result<bool> {
        self.list_state().map(|state| state.is_in_doubt())
    }

    /// Whether the list is to be fetched or written for the sake of a group.
    pub(super) fn is_list_owed(self) -> Result<bool> {
        let state = self.list_state()?;
        Ok(state.is_behind
            || state.search != Search::Over
            || state.is_in_doubt() && !self.0.group_conversations()?.is_empty())
    }

    /// A worker who has only contacts does not wait for another swarm than their mail's.
    pub(super) fn list_urgency(self, task: &Task) -> Result<Urgency> {
        if !self.is_list_owed()? {
            return Ok(if self.0.are_names_settled()? { Urgency::Optional } else { Urgency::Plain });
        }
        Ok(match task.request.op.is_read() {
            // It may name groups that this device has never heard of.
            true => Urgency::Reading,
            false => Urgency::Plain,
        })
    }

    /// The next request, until the list and the device agree.
    pub(super) fn list_task(self) -> Result<Option<Task>> {
        let state = self.list_state()?;
        let is_time = state.renewed_at.is_some_and(|then| is_time_to_repeat(then, self.0.wall()));
        let must_read =
            state.is_in_doubt() || !self.0.are_names_settled()? || self.0.must_date_decisions()?;
        if !is_time && !state.has_news && !must_read && !self.is_list_owed()? {
            return Ok(None);
        }
        if self.0.locks().holds_up_list()? {
            return Ok(None);
        }
        let (list, held) = (self.list()?, self.list_record()?);
        let task = |list: &AccountRecord, op: Op| self.ask_of_list(list, op).map(Some);
        match state.search {
            _ if must_read => return task(&list, get(held.id())),
            Search::Spare => {
                return task(&AccountRecord::spare_of(self.0.identity()), get(Default::default()));
            }
            Search::Loss => return task(&list, Op::Fetch(Fetch { limit: Some(0), ..Fetch::default() })),
            _ if self.0.locks().is_list_moving()? => return Ok(None),
            _ => {}
        }
        self.0.merge_facts(self.group_facts()?)?;
        let account = self.all_facts()?;
        let is_empty = account.facts().all(|fact| matches!(fact, Fact::Device(_)));
        let next = list.with(&held, &account).filter(|_| !is_empty);
        let next = next.or_else(|| (is_time && held.lacking() == Shelves::default()).then(|| held.clone()));
        match next.and_then(|next| next.upload(held.id().number, Shelves::default()).pop()) {
            Some(put) => task(&list, Op::PutRecord(put.into())),
            None => {
                let renewed_at = state.renewed_at.filter(|_| held.record().is_some());
                let state = ListState { is_behind: false, has_news: false, renewed_at, ..state };
                Ok(self.0.db.set_setting(STATE, &state).map(|()| None)?)
            }
        }
    }

    fn ask_of_list(self, list: &AccountRecord, op: Op) -> Result<Task> {
        let key = (!matches!(op, Op::GetRecord(_))).then(|| list.key().clone());
        let wants_time = self.0.has_undated_decisions()?;
        Ok(Task {
            doubts: self.list_doubts()?,
            wants_time,
            ..Task::new(TaskName::List, list.mailbox(), op, key)
        })
    }

    pub(super) fn list_put_answered(self, put: &Put, is_taken: bool) -> Result<()> {
        let next = self.list_record()?.followed_by(put.record.clone(), put.slots.clone());
        if !is_taken || next.lacking() != Shelves::default() {
            return self.read_list_again();
        }
        self.0.db.set_setting(RECORD, &next)?;
        self.0.merge_facts(self.facts_in(put)?.facts().cloned())?;
        self.0.note_decisions_listed()?;
        self.change_list(|state| state.renewed_at = Some(self.0.wall()))
    }

    fn facts_in(self, put: &Put) -> Result<AccountState> {
        Ok(self.list()?.state(&Held::default().followed_by(put.record.clone(), put.slots.clone())))
    }

    /// The swarm's list stands, even if it is older than the one held: whatever it lacks is then written again.
    pub(super) fn take_list(self, task: &Task, known: Known, pages: Vec<RecordPage>) -> Result<()> {
        let (tx, mailbox) = (self.0, task.request.mailbox);
        let (list, held) = (self.list()?, self.list_record()?);
        let is_damaged = pages.first().is_some_and(|page| page.lacking != Shelves::default());
        let now = pages.last().and_then(RecordPage::time);
        let after = |base: Held| {
            let record = pages.first()?.record.clone()?;
            Some(base.followed_by(record, pages.into_iter().flat_map(|page| page.slots)))
                .filter(|next| next.is_signed(&mailbox))
        };
        if mailbox != list.mailbox() {
            self.take_facts_of(
                &AccountRecord::spare_of(tx.identity()),
                &after(Held::default()).unwrap_or_default(),
            )?;
            return self.end_search();
        }
        if known.id != held.id() {
            return Ok(());
        }
        // A damaged list is fetched from the start, so that the device holds just what is left of it.
        let is_all = |next: &Held| {
            if is_damaged { known.id.number == 0 } else { next.lacking() == Shelves::default() }
        };
        let next = after(held.clone()).filter(is_all);
        let is_answered = next.is_some() || known.id.number == 0;
        let next = next.unwrap_or_default();
        if next != held {
            tx.db.set_setting(RECORD, &next)?;
            let is_by_old_device = is_answered && AccountRecord::has_released_news(&next, held.id().number);
            tx.merge_facts(is_by_old_device.then_some(Fact::RELEASED_DEVICES))?;
            self.take_facts_of(&list, &next)?;
            if self.all()?.is_empty() { self.list_has_news() } else { self.list_is_behind() }?;
        }
        if !is_answered {
            return Ok(());
        }
        if task.wants_time {
            tx.date_decisions(now.unwrap_or(tx.wall()), &list.state(&next))?;
            tx.safety_calls().date_orders(now)?;
        }
        self.align_names()?;
        tx.settle_names()?;
        self.follow_kept_blocks()?;
        tx.devices().review()?;
        tx.review_blocked_mail(task.doubts, || list.state(&next))?;
        self.change_list(|state| {
            state.renewed_at = state.renewed_at.or(next.record().map(|_| WallTime(0)));
            state.doubts_answered = task.doubts;
        })?;
        match self.list_state()?.search {
            Search::List if next.record().is_none() && tx.locks().try_earlier_list()? => Ok(()),
            Search::List if is_damaged || next.record().is_none() => {
                self.change_list(|state| state.search = Search::Spare)
            }
            Search::List => self.end_search(),
            _ => Ok(()),
        }
    }

    fn end_search(self) -> Result<()> {
        let search = if self.all()?.is_empty() { Search::Loss } else { Search::Over };
        self.change_list(|state| state.search = search)
    }

    fn take_facts_of(self, list: &AccountRecord, held: &Held) -> Result<()> {
        self.take_news(&self.merge_list(list, held)?)
    }

    /// All that this device would have on the list.
    pub(crate) fn all_facts(self) -> Result<AccountState> {
        let mut account = self.0.account()?;
        account.merge(self.group_facts()?.into_iter().chain(self.names_to_list()?));
        Ok(account)
    }

    /// Acts on facts that have just been merged in.
    pub(crate) fn take_news(self, news: &AccountState) -> Result<()> {
        self.0.stop_misaddressed(news)?;
        news.entries().try_for_each(|entry| self.take_entry(entry))?;
        self.follow_account(news)?;
        if self.is_list_unread()? {
            self.note_nameless(news.entries().map(|entry| entry.charter.conversation()))?;
        }
        Ok(())
    }

    /// Merges in what any release has written in `held`, and returns what has changed.
    pub(super) fn merge_list(self, list: &AccountRecord, held: &Held) -> Result<AccountState> {
        let mut state = list.state(held);
        state.merge(list.released_facts(held, |name| self.0.name_hash(name)));
        let (mut facts, is_exposed) =
            (Vec::from_iter(state.facts().cloned()), self.0.locks().is_list_moving()?);
        // A thief can still write under the old key, and this device would make their leave in the owner's name.
        for fact in facts.iter_mut().filter(|_| is_exposed) {
            if let Fact::Group { entry, .. } = fact
                && let Some(kept) =
                    self.get(&entry.charter.conversation())?.filter(|kept| kept.tracker.is_in())
            {
                entry.left = kept.tracker.entry.left;
            }
        }
        self.0.merge_facts(facts)
    }

    pub(super) fn take_entry(self, entry: &Entry) -> Result<()> {
        let key = entry.charter.conversation();
        let new = || {
            Kept::new(
                Tracker::new(entry.charter, &entry.name, Standing::Invited, WallTime(0)),
                entry.charter.founder,
            )
        };
        let mut kept = self.get(&key)?.unwrap_or_else(new);
        let before = kept.tracker.entry.clone();
        kept.tracker.merge(entry);
        if kept.tracker.entry == before {
            return Ok(());
        }
        if self.is_own_team(&kept) || self.0.check_room_for_group().is_ok() {
            kept.tracker.join();
        }
        self.put(&mut kept)
    }

    fn group_facts(self) -> Result<Vec<Fact>> {
        let mut facts = Vec::new();
        for kept in self.all()?.into_iter().filter(|kept| !kept.tracker.entry.memberships.is_empty()) {
            let (key, tracker) = (kept.key(), kept.tracker);
            let named_in = match self.0.fact(&Subject::Group(key))? {
                // Only a rename is worth a write.
                Some(Fact::Group { entry, .. }) if entry.name == tracker.entry.name => 0,
                _ => tracker.view.as_ref().map_or(0, |view| view.known.id.number),
            };
            facts.push(Fact::Group { entry: tracker.entry, named_in });
            facts.extend(self.has_epochs(&key)?.then_some(Fact::Moved(key)));
        }
        Ok(facts)
    }

    /// The keys to the list.
    pub(super) fn list(self) -> Result<AccountRecord> {
        Ok(AccountRecord::of(&self.0.locks().list_keys()?))
    }

    /// Hears that the list is now kept under other keys.
    pub(crate) fn start_list_again(self) -> Result<()> {
        self.0.db.remove_setting(RECORD)?;
        self.list_is_behind().and_then(|()| self.read_list_again())
    }

    pub(super) fn list_state(self) -> Result<ListState> {
        Ok(self.0.db.setting(STATE)?.unwrap_or_default())
    }

    /// Whether the store has the account's facts, as none had up to 0.4.0.
    pub(crate) fn has_account(self) -> Result<bool> {
        Ok(self.0.db.setting(STATE)?.is_some())
    }

    pub(crate) fn list_record(self) -> Result<Held> {
        Ok(self.0.db.setting(RECORD)?.unwrap_or_default())
    }

    pub(super) fn change_list(self, change: impl FnOnce(&mut ListState)) -> Result<()> {
        let mut state = self.list_state()?;
        let was_awaited = state.search == Search::List;
        change(&mut state);
        if was_awaited && state.search != Search::List {
            self.0.timers().time_early_mail()?;
            let waiting = self.0.outgoing().mailboxes()?;
            self.0.changes.borrow_mut().outbox.extend(waiting);
        }
        self.0.changes.borrow_mut().groups = true;
        Ok(self.0.db.set_setting(STATE, &state)?)
    }
}

fn get(id: RecordId) -> Op {
    Op::GetRecord(Known { id, shelves: Shelves::ALL })
}
