//! Mail from blocked senders. It is passed over, and the device keeps only its numbers.
//!
//! Another of the worker's devices may have ended the block already. If the list then says so, the mailbox is read
//! again. See `journal/shared-blocks.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, WallTime};
use swarmpost_envelope::{Content, Opened};
use swarmpost_group::account::{AccountState, Fact};
use swarmpost_store::{Keys, Left, Mailbox, Setting};

use crate::crowding::{is_among, joined};
use crate::take::{Arrival, short_hash};
use crate::{Result, Tx};

/// For each mailbox.
const PASSED: Setting<Passed> = Setting::new("passed over in");
/// For each sender. The oldest two are joined, which can only bring more back.
const RUNS_MAX: usize = 8;

/// By sender.
type Passed = BTreeMap<PublicKey, Runs>;

#[derive(Default, Serialize, Deserialize)]
struct Runs {
    /// Of the present block, oldest first.
    open: Vec<Run>,
    /// Of blocks that have ended. These stay hidden when the mailbox is read again.
    closed: Vec<Left>,
}

/// One sender's heads between two reads of the list.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    /// Only messages are counted, and not notices.
    heads: Left,
    /// When the last came.
    at: WallTime,
    /// The list's count of doubts then, until a later read has shown that the block still stood.
    doubts: Option<u32>,
}

impl Runs {
    fn has(&self, number: u64) -> bool {
        self.closed.iter().chain(self.open.iter().map(|run| &run.heads)).any(|heads| is_among(heads, number))
    }

    fn add(&mut self, run: Run) {
        self.open.push(run);
        let at = match self.open[..] {
            [.., before, _] if before.doubts == run.doubts => self.open.len() - 2,
            _ if self.open.len() > RUNS_MAX => 0,
            _ => return,
        };
        let (older, newer) = (self.open.remove(at), &mut self.open[at]);
        (newer.heads, newer.at) = (joined(older.heads, newer.heads), older.at.max(newer.at));
    }

    /// Ends a block that was lifted at the time `version`. Returns the heads that may have come since.
    fn lift(&mut self, version: u64) -> Option<Left> {
        let first = self.open.iter().position(|run| run.doubts.is_some() || run.at.0 >= version);
        let since = self.open.split_off(first.unwrap_or(self.open.len()));
        self.close();
        since.into_iter().map(|run| run.heads).reduce(joined)
    }

    fn close(&mut self) {
        self.closed.extend(self.open.drain(..).map(|run| run.heads).reduce(joined));
    }
}

impl Tx<'_> {
    /// Returns whether a head at the cursor is passed over. A notice never is, but may have to be heard again.
    ///
    /// It does not count as seen, since it may yet be wanted.
    pub(crate) fn pass_if_blocked(
        &self,
        mailbox: &Mailbox,
        arrival: &Arrival,
        opened: &Opened,
    ) -> Result<bool> {
        let is_chat = matches!(opened.content, Content::Chat { .. });
        if !self.is_blocked(&opened.from.0)? || !self.heeds_blocks(mailbox)? {
            return Ok(is_chat && self.came_while_blocked(arrival, opened)?);
        }
        let id = opened.message.unwrap_or(arrival.id);
        let is_new = self.first_sight(&mailbox.name, id)? && self.first_sight(&mailbox.name, arrival.id)?;
        let (mut passed, number) = (self.passed(&mailbox.name)?, arrival.number);
        let runs = passed.entry(opened.from.0).or_default();
        if !runs.has(number) || !self.db.seen().contains(&name_of(arrival))? {
            self.db.seen().add(&name_of(arrival), None)?;
            let heads = Left { first: number, last: number, count: (is_chat && is_new).into() };
            runs.add(Run { heads, at: self.wall(), doubts: Some(self.groups().list_doubts()?) });
            self.set_setting(passed_in(&mailbox.name), &passed)?;
            if is_chat && is_new {
                self.count_passed(arrival, opened)?;
            }
        }
        Ok(is_chat && is_new)
    }

    /// Whether a head came during a block, and is not known to be wanted.
    pub(crate) fn came_while_blocked(&self, arrival: &Arrival, opened: &Opened) -> Result<bool> {
        Ok(self.db.seen().contains(&name_of(arrival))?
            && self
                .passed(&arrival.mailbox)?
                .get(&opened.from.0)
                .is_some_and(|runs| runs.has(arrival.number))
            && self.first_sight(&arrival.mailbox, arrival.id)?)
    }

    /// The number of a mailbox's first message that was passed over, and may yet be wanted.
    pub(crate) fn first_blocked_in_doubt(&self, name: &MailboxId) -> Result<Option<u64>> {
        let runs = self.passed(name)?.into_values().flat_map(|runs| runs.open);
        Ok(runs.filter(|run| run.doubts.is_some()).map(|run| run.heads.first).min())
    }

    /// Hears what the swarm's list says, in answer to a request that was made at this count of `doubts`.
    pub(crate) fn review_blocked_mail(&self, doubts: u32, listed: impl Fn() -> AccountState) -> Result<()> {
        let is_answered = |run: &Run| run.doubts.is_none_or(|then| then < doubts);
        for mut mailbox in self.db.mailboxes().all()? {
            let (mut passed, mut is_changed, mut wanted) = (self.passed(&mailbox.name)?, false, Vec::new());
            for (person, runs) in passed.iter_mut().filter(|(_, runs)| !runs.open.is_empty()) {
                if self.is_blocked(person)? {
                    for run in runs.open.iter_mut().filter(|run| is_answered(run)) {
                        is_changed |= run.doubts.take().is_some();
                    }
                } else if let Some(version) = lifted_at(&listed(), person) {
                    wanted.extend(runs.lift(version));
                    is_changed = true;
                } else if runs.open.iter().all(is_answered) {
                    // Only this device has lifted it, and it reads the list before it writes that there.
                    runs.close();
                    is_changed = true;
                }
            }
            if is_changed {
                self.set_setting(passed_in(&mailbox.name), &passed)?;
            }
            if let Some(heads) = wanted.into_iter().reduce(joined) {
                mailbox.repeated_through = mailbox.repeated_through.max(mailbox.cursor.number);
                self.read_again_for(&mut mailbox, heads)?;
                let mut changes = self.changes.borrow_mut();
                (changes.mailboxes, changes.unblocked) = (true, true);
            }
        }
        Ok(())
    }

    /// Whether this transaction has set a cursor back for mail that was passed over.
    pub fn has_unblocked_mail(&self) -> bool {
        self.changes.borrow().unblocked
    }

    /// Forgets the numbers of a mailbox whose history has changed, since they may be other items' now.
    pub(crate) fn forget_blocked_mail(&self, name: &MailboxId) -> Result<()> {
        Ok(self.db.remove_setting(passed_in(name))?)
    }

    /// A mailbox that an integrator reads by its keys alone has no blocks.
    fn heeds_blocks(&self, mailbox: &Mailbox) -> Result<bool> {
        Ok(mailbox.name == self.identity().mailbox()
            || matches!(mailbox.keys, Keys::Group(_))
            || self.groups().released_at(&mailbox.name)?.is_some())
    }

    fn passed(&self, name: &MailboxId) -> Result<Passed> {
        Ok(self.setting(passed_in(name))?.unwrap_or_default())
    }
}

fn lifted_at(listed: &AccountState, whom: &PublicKey) -> Option<u64> {
    listed.facts().find_map(|fact| match fact {
        Fact::Block { person, version, is_blocked: false } if person == whom => Some(*version),
        _ => None,
    })
}

/// What `seen` knows a head by that was passed over. A number alone could be another item's after a loss.
fn name_of(arrival: &Arrival) -> [u8; 16] {
    short_hash(arrival.mailbox.as_bytes(), &[&b"blocked"[..], &arrival.id.0].concat())
}

fn passed_in(mailbox: &MailboxId) -> Setting<Passed> {
    PASSED.of(data_encoding::HEXLOWER.encode(mailbox.as_bytes()))
}
