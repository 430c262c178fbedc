//! Keeping the worker's list of groups in its swarm, and taking from it what other devices have put there.

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;
use swarmpost_group::tracker::{Standing, Tracker, is_time_to_repeat};
use swarmpost_group::{Entry, List, Reserved};
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::{Fetch, LossMark, Op};
use swarmpost_wire::record::{Known, Put, RecordPage, Shelves};

use super::{Groups, Kept, Task, TaskName};
use crate::Result;

const STATE: &str = "list of groups";
const UNCONFIRMED: &str = "restored, and yet to sync";
const UNFETCHED: &str = "restored, and yet to fetch";
/// Whether a restored device has yet to ask, should it find no group, if the shard of its list has had a loss.
const MUST_ASK: &str = "restored, and yet to ask of a loss";
const SHARD_HAS_LOST: &str = "the list's shard has had a loss";
const RECORD: &str = "record of the list of groups";

#[derive(Default, Serialize, Deserialize)]
struct ListState {
    /// It is fetched until an answer comes to a request that was made after the last doubt.
    doubts: u32,
    doubts_answered: u32,
    /// Whether the device may know something that the list does not.
    is_behind: bool,
    /// Absent while the worker is known to have no list.
    renewed_at: Option<WallTime>,
}

impl Groups<'_> {
    /// Whether this device was restored after a loss and has found no group, so that some may be missing. It says so once.
    pub fn take_lost_list(self) -> Result<bool> {
        self.take_loss_under(UNCONFIRMED)
    }

    /// The same for a fetch, which only warns, and so must leave it for a sync too.
    pub fn take_lost_list_in_fetch(self) -> Result<bool> {
        self.take_loss_under(UNFETCHED)
    }

    /// Whether that has yet to be asked. Other fetches need not write.
    pub fn awaits_first_fetch(self) -> Result<bool> {
        Ok(self.0.setting(UNFETCHED)? == Some(true))
    }

    fn take_loss_under(self, untold: &str) -> Result<bool> {
        if self.0.setting(untold)? != Some(true) || self.is_list_owed()? {
            return Ok(false);
        }
        self.0.set_setting(untold, &false)?;
        let own = self.0.db.mailboxes().find(&self.0.identity().mailbox())?;
        let has_lost = own.is_some_and(|own| own.losses > 0)
            || self.history()? > 0
            || self.0.setting(SHARD_HAS_LOST)? == Some(true);
        Ok(has_lost && self.all()?.is_empty())
    }

    /// Has both copies of the list fetched.
    pub(super) fn find_groups(self) -> Result<()> {
        [UNCONFIRMED, UNFETCHED, MUST_ASK]
            .into_iter()
            .try_for_each(|untold| self.0.set_setting(untold, &true))?;
        self.doubt_spare().and_then(|()| self.read_list_again())
    }

    /// Whether the device has been restored, and has yet to read both copies.
    pub(super) fn is_finding_groups(self) -> Result<bool> {
        Ok(self.0.setting(MUST_ASK)? == Some(true))
    }

    /// Hears the mark on the list's mailbox. No answer about a record has one.
    pub(super) fn take_list_mark(self, loss: Option<LossMark>) -> Result<()> {
        self.0.set_setting(SHARD_HAS_LOST, &loss.is_some())?;
        self.0.set_setting(MUST_ASK, &false)
    }

    /// Has the list fetched, as a device must that has just been restored.
    pub fn read_list_again(self) -> Result<()> {
        self.change_list(|state| state.doubts = state.doubts.wrapping_add(1))
    }

    /// Has the list fetched, and so put back if a swarm has lost it, unless this device has never had cause to look.
    /// One that looked and found none goes on looking, since another device may yet put it back.
    pub(crate) fn check_list(self) -> Result<()> {
        let state = self.list_state()?;
        if state.renewed_at.is_some() || state.doubts > 0 { self.read_list_again() } else { Ok(()) }
    }

    /// Has the list count as unread, as on a restored device.
    pub(super) fn forget_list(self) -> Result<()> {
        self.change_list(|state| *state = ListState::default())
    }

    pub(in crate::social) fn list_is_behind(self) -> Result<()> {
        self.change_list(|state| state.is_behind = true)
    }

    /// Whether the device has been restored, and has yet to hear what the list says, or its spare if it is gone.
    pub(in crate::social) fn is_list_unread(self) -> Result<bool> {
        let state = self.list_state()?;
        Ok(state.doubts > 0 && state.doubts_answered == 0 && state.renewed_at.is_none()
            || self.is_finding_groups()?
                && self.spare()?.is_in_doubt
                && self.list_record()?.record().is_none())
    }

    pub(super) fn is_list_in_doubt(self) -> Result<bool> {
        self.list_state().map(|state| state.doubts != state.doubts_answered)
    }

    /// Whether the list is to be fetched, or may lack something.
    pub(super) fn is_list_owed(self) -> Result<bool> {
        let state = self.list_state()?;
        // Releases up to 0.3.0 wrote no spare.
        let lacks_spare = state.renewed_at.is_some() && !self.has_spare()?;
        Ok(state.is_behind
            || lacks_spare
            || self.is_finding_groups()?
            || self.is_list_in_doubt()?
            || self.spare()?.is_in_doubt)
    }

    /// The next request, until the list and the device agree.
    pub(super) fn list_task(self) -> Result<Option<Task>> {
        let state = self.list_state()?;
        let is_time = state.renewed_at.is_some_and(|then| is_time_to_repeat(then, self.0.wall()));
        let spare = self.spare()?;
        if !is_time && !spare.is_due(self.0.wall()) && !self.is_list_owed()? {
            return Ok(None);
        }
        let (list, held) = (List::of(self.0.identity()), self.list_record()?);
        let task = |op, key| {
            Some(Task { doubts: state.doubts, ..Task::new(TaskName::List, list.mailbox(), op, key) })
        };
        if state.doubts != state.doubts_answered {
            return Ok(task(Op::GetRecord(Known { id: held.id(), shelves: Shelves::ALL }), None));
        }
        if spare.is_in_doubt {
            return Ok(Some(self.read_spare()));
        }
        let mut all = self.all()?;
        if self.is_finding_groups()? {
            if all.is_empty() {
                let fetch = Fetch { limit: Some(0), ..Fetch::default() };
                return Ok(task(Op::Fetch(fetch), Some(list.key().clone())));
            }
            self.0.set_setting(MUST_ASK, &false)?;
        }
        all.retain(|kept| !kept.tracker.entry.memberships.is_empty());
        let choices = self.choices_to_write(&all, list.choices(&held))?;
        let entries = Vec::from_iter(all.into_iter().map(|kept| kept.tracker.entry));
        let is_whole = held.lacking() == Shelves::default();
        let mut reserved = self.0.reserved_names()?;
        if reserved.is_empty() {
            reserved.push(Reserved::NO_NAMES);
        }
        let next = match is_whole {
            true => list.with_names(&held, &entries, &choices, &reserved),
            // A device that knows of no group has nothing to put in its place.
            false => (!entries.is_empty()).then(|| list.mended(&held)),
        };
        if let Some(next) = &next {
            self.note_maker_of(&held)?;
            self.note_made_here(next)?;
        }
        let next = next.or_else(|| (is_time && is_whole).then(|| held.clone()));
        match next.and_then(|next| next.upload(held.id().number, Shelves::default()).pop()) {
            Some(put) => Ok(task(Op::PutRecord(put.into()), Some(list.key().clone()))),
            None if let Some(task) = self.write_spare(&entries)? => Ok(Some(task)),
            None => {
                self.note_spare_done()?;
                let renewed_at = state.renewed_at.filter(|_| held.record().is_some());
                self.0.db.set_setting(STATE, &ListState { is_behind: false, renewed_at, ..state })?;
                Ok(None)
            }
        }
    }

    pub(super) fn list_put_answered(self, put: &Put, is_taken: bool) -> Result<()> {
        let next = self.list_record()?.followed_by(put.record.clone(), put.slots.clone());
        if !is_taken || next.lacking() != Shelves::default() {
            return self.read_list_again();
        }
        self.0.db.set_setting(RECORD, &next)?;
        self.change_list(|state| state.renewed_at = Some(self.0.wall()))
    }

    /// The swarm's list stands, even if it is older than the one held: whatever it lacks is then written again.
    pub(super) fn take_list(self, known: Known, doubts: u32, pages: Vec<RecordPage>) -> Result<()> {
        let (list, held) = (List::of(self.0.identity()), self.list_record()?);
        if known.id != held.id() {
            return Ok(());
        }
        let record = pages.first().and_then(|page| page.record.clone());
        let is_damaged = pages.first().is_some_and(|page| page.lacking != Shelves::default());
        let next = record
            .map(|record| held.clone().followed_by(record, pages.into_iter().flat_map(|page| page.slots)));
        // A damaged list is fetched from the start, so that the device holds just what is left of it.
        let is_all = |next: &Held| {
            if is_damaged { known.id.number == 0 } else { next.lacking() == Shelves::default() }
        };
        let next = next.filter(|next| is_all(next) && next.is_signed(&list.mailbox()));
        let is_answered = next.is_some() || known.id.number == 0;
        let next = next.unwrap_or_default();
        self.0.db.set_setting(RECORD, &next)?;
        let entries = list.entries(&next);
        self.note_nameless(&entries)?;
        entries.iter().try_for_each(|(_, entry)| self.take_entry(entry))?;
        [&held, &next].into_iter().try_for_each(|record| self.note_maker_of(record))?;
        self.take_names(&list, &held, &next)?;
        self.change_list(|state| {
            (state.is_behind, state.renewed_at) =
                (true, state.renewed_at.or(next.record().map(|_| WallTime(0))));
            if is_answered {
                state.doubts_answered = doubts;
            }
        })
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
        if self.0.check_room_for_group().is_ok() {
            kept.tracker.join();
        }
        self.put(&mut kept)
    }

    fn list_state(self) -> Result<ListState> {
        Ok(self.0.db.setting(STATE)?.unwrap_or_default())
    }

    pub(in crate::social) fn list_record(self) -> Result<Held> {
        Ok(self.0.db.setting(RECORD)?.unwrap_or_default())
    }

    fn change_list(self, change: impl FnOnce(&mut ListState)) -> Result<()> {
        let mut state = self.list_state()?;
        change(&mut state);
        self.0.changes.borrow_mut().groups = true;
        Ok(self.0.db.set_setting(STATE, &state)?)
    }
}
