//! Mail from blocked senders. It is passed over, and the device keeps only its numbers.
//!
//! The worker's list says where in each mailbox a block began and ended. If it shows later that some of that mail was
//! wanted, the mailbox is read again. See `journal/decisions/groups/shared-blocks.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, WallTime};
use swarmpost_envelope::{Address, Content, Opened};
use swarmpost_group::account::{AccountState, Came, Decision, Decisions, Fact, Subject};
use swarmpost_store::{Keys, Left, Mailbox, Setting};

use crate::letters::crowding::{is_among, joined};
use crate::letters::take::{Arrival, short_hash};
use crate::{Result, Tx};

/// For each mailbox.
const PASSED: Setting<Passed> = Setting::new("passed over in");
/// For each mailbox: the latest stamp on each sender's mail that was passed over.
const LAST_WRITTEN: Setting<BTreeMap<PublicKey, WallTime>> = Setting::new("last passed over in");
/// For each mailbox: when it was last found to have gone back. Earlier decisions' numbers may be other items'.
const DIVERGED_AT: Setting<WallTime> = Setting::new("numbers changed in");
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
        let id = opened.message.unwrap_or(arrival.id);
        if !self.is_under_block(arrival, opened)? {
            let passes =
                is_chat && self.was_under_block(arrival, opened)? && self.first_sight(&mailbox.name, id)?;
            if passes && !arrival.passed {
                self.count_passed(arrival, opened)?;
            }
            return Ok(passes);
        }
        let is_new = self.first_sight(&mailbox.name, id)?;
        let (mut passed, number) = (self.passed(&mailbox.name)?, arrival.number);
        let runs = passed.entry(opened.from.0).or_default();
        if !runs.has(number) || !self.db.seen().contains(&name_of(arrival))? {
            self.db.seen().add(&name_of(arrival), None)?;
            let heads = Left { first: number, last: number, count: (is_chat && is_new).into() };
            runs.add(Run { heads, at: self.wall(), doubts: Some(self.groups().list_doubts()?) });
            self.set_setting(passed_in(&mailbox.name), &passed)?;
            if is_chat && is_new {
                self.count_passed(arrival, opened)?;
                let mut stamps = self.setting(of(LAST_WRITTEN, &mailbox.name))?.unwrap_or_default();
                let last = stamps.entry(opened.from.0).or_default();
                *last = opened.stamp.written_at.max(*last);
                self.set_setting(of(LAST_WRITTEN, &mailbox.name), &stamps)?;
            }
        }
        Ok(is_chat && is_new)
    }

    /// Whether a head came during a block, and is not known to be wanted.
    pub(crate) fn came_while_blocked(&self, arrival: &Arrival, opened: &Opened) -> Result<bool> {
        Ok(self.is_under_block(arrival, opened)? || self.was_under_block(arrival, opened)?)
    }

    fn is_under_block(&self, arrival: &Arrival, opened: &Opened) -> Result<bool> {
        Ok(self.is_blocked(&opened.from.0)?
            && self.heeds_blocks(&self.db.mailboxes().get(&arrival.mailbox)?)?
            && self.decisions(&opened.from.0, &arrival.mailbox)?.place_of(arrival.number)
                != Came::BeforeBlock)
    }

    fn was_under_block(&self, arrival: &Arrival, opened: &Opened) -> Result<bool> {
        if let Came::InPastBlock(last) =
            self.decisions(&opened.from.0, &arrival.mailbox)?.place_of(arrival.number)
            && opened.stamp.written_at <= last
        {
            return Ok(true);
        }
        Ok(self.db.seen().contains(&name_of(arrival))?
            && self
                .passed(&arrival.mailbox)?
                .get(&opened.from.0)
                .is_some_and(|runs| runs.has(arrival.number))
            && self.first_sight(&arrival.mailbox, arrival.id)?)
    }

    /// The facts that say where a decision about `person` takes effect: after what this device has judged so far.
    pub(crate) fn places_of_decision(
        &self,
        person: PublicKey,
        version: u64,
        is_blocked: bool,
    ) -> Result<Vec<Fact>> {
        let mut facts = Vec::new();
        for mailbox @ Mailbox { name, keys, cursor, counted_through, loss, .. } in
            self.db.mailboxes().all()?
        {
            let mut decisions = self.decisions(&person, &name)?;
            let is_concerned = match keys {
                Keys::Group(group) => self.groups().may_have_posted(&group, &Address(person))?,
                _ => name == self.identity().mailbox(),
            };
            if !is_concerned && decisions.0.is_empty() {
                continue;
            }
            // A flood that waits in the swarm has not been judged.
            let left = self.first_crowded_out(&name)?.map_or(u64::MAX, |first| first.saturating_sub(1));
            // Mail that was shown ahead of a backlog came before the block, and so did all of that backlog.
            let reached = if is_blocked { self.last_reached(&mailbox)? } else { cursor.number };
            let after = reached.max(counted_through).min(left);
            let stamps = self.setting(of(LAST_WRITTEN, &name))?.unwrap_or_default();
            let last_written = stamps.get(&person).copied().filter(|_| !is_blocked).unwrap_or_default();
            decisions.0.insert(Decision { version, is_blocked, after, spared: (0, 0), loss, last_written });
            facts.push(Fact::Blocks { person, mailbox: name, decisions });
        }
        Ok(facts)
    }

    /// Hears where a person's blocks began in a mailbox, and reads it again if mail from before one was passed over.
    pub(crate) fn recall_spared_mail(&self, person: &PublicKey, name: &MailboxId) -> Result<()> {
        let (mut passed, decisions) = (self.passed(name)?, self.decisions(person, name)?);
        let Some(runs) = passed.get_mut(person) else { return Ok(()) };
        let open = runs.open.extract_if(.., |run| decisions.spares_any(run.heads.first..=run.heads.last));
        let closed =
            runs.closed.extract_if(.., |heads| decisions.has_moved_past_any(heads.first..=heads.last));
        let Some(heads) = open.map(|run| run.heads).chain(closed).reduce(joined) else { return Ok(()) };
        self.set_setting(passed_in(name), &passed)?;
        self.recall(&mut self.db.mailboxes().get(name)?, heads)
    }

    /// A device that was behind may have blocked from before mail which this one had shown by then. That block starts later.
    pub(crate) fn spare_shown_mail(&self, person: PublicKey) -> Result<()> {
        let in_force = match self.fact(&Subject::Block(person))? {
            Some(Fact::Block { version, is_blocked: true, .. }) => Some(version),
            _ => None,
        };
        for mailbox @ Mailbox { name, loss, .. } in self.db.mailboxes().reading()? {
            let (is_own, decisions) = (name == self.identity().mailbox(), self.decisions(&person, &name)?);
            // The later place of each comes last.
            let mut blocks = BTreeMap::from_iter(
                decisions.0.iter().filter(|it| it.is_blocked).map(|it| (it.version, *it)),
            );
            if let (Some(version), Keys::Group(group)) = (in_force, &mailbox.keys)
                && self.groups().may_have_posted(group, &Address(person))?
            {
                // That device had not heard of the group, or of their being in it.
                blocks.entry(version).or_insert(Decision {
                    version,
                    is_blocked: true,
                    loss,
                    ..Decision::default()
                });
            }
            for block in blocks.into_values() {
                let made_at = WallTime(block.version);
                let after = match is_own && self.last_sync()?.is_some_and(|at| at < made_at) {
                    true => Some(self.last_reached(&mailbox)?).filter(|number| *number > block.after),
                    false => self.devices().last_shown(&person, &mailbox, block.after, made_at)?,
                };
                if let Some(after) = after {
                    let decisions = Decisions([Decision { after, ..block }].into());
                    self.share([Fact::Blocks { person, mailbox: name, decisions }])?;
                    self.recall_spared_mail(&person, &name)?;
                }
            }
        }
        Ok(())
    }

    fn recall(&self, mailbox: &mut Mailbox, heads: Left) -> Result<()> {
        mailbox.repeated_through = mailbox.repeated_through.max(mailbox.cursor.number);
        self.read_again_for(mailbox, heads)?;
        let mut changes = self.changes.borrow_mut();
        (changes.mailboxes, changes.unblocked) = (true, true);
        Ok(())
    }

    /// Those whose numbers are of the mailbox's present history.
    fn decisions(&self, person: &PublicKey, name: &MailboxId) -> Result<Decisions> {
        let Some(Fact::Blocks { mut decisions, .. }) = self.fact(&Subject::Blocks(*person, *name))? else {
            return Ok(Decisions::default());
        };
        // Until a page has been stored, the mark is not known.
        let mailbox =
            self.db.mailboxes().find(name)?.filter(|it| it.cursor.number.max(it.counted_through) > 0);
        let since = self.setting(of(DIVERGED_AT, name))?.unwrap_or_default();
        decisions
            .0
            .retain(|it| mailbox.as_ref().is_none_or(|now| now.loss == it.loss) && it.version >= since.0);
        Ok(decisions)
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
                self.recall(&mut mailbox, heads)?;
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
        self.set_setting(of(DIVERGED_AT, name), &self.wall())?;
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
    of(PASSED, mailbox)
}

fn of<T>(setting: Setting<T>, mailbox: &MailboxId) -> Setting<T> {
    setting.of(data_encoding::HEXLOWER.encode(mailbox.as_bytes()))
}
