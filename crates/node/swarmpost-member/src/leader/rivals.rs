//! The one case in which a record replaces another that is not its ancestor: a former admin has put the real one out.

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_wire::held::{Held, Mark};
use swarmpost_wire::keeping::Receipt;
use swarmpost_wire::mail::{Lane, Refusal, Reply};
use swarmpost_wire::record::{HISTORY, Put, RECORD_BYTES_MAX, SUCCESSIONS, Shelves};

use super::{Desk, Verdict};
use crate::command::Command;
use crate::ledger::Fault;
use crate::note::Note;

impl Desk<'_> {
    /// Takes a piece of a record that was in force before a loss, in place of one that is disputed.
    pub(super) fn judge_rival(
        &mut self,
        mailbox: &MailboxId,
        receipt: &Receipt,
        put: &Put,
        signer: Option<PublicKey>,
    ) -> Result<Verdict, Fault> {
        let (held, stale) = (self.held(mailbox), Verdict::OnCommit(Reply::Declined(Refusal::Stale)));
        let is_earlier = Note::of(held).is_some_and(|note| receipt.is_made_with(&note.receipt_key, mailbox))
            && receipt.record == put.record.id()
            && receipt.age < self.age();
        let mut next = held.clone();
        if !is_earlier
            || signer.is_none()
            || held.mark() != Some(Mark::Disputed(self.era()))
            || next.apply_copy(put, true).is_err()
        {
            return Ok(stale);
        }
        let note = held.note().filter(|_| put.last).cloned();
        if let Some(note) = &note {
            let is_whole = next.is_signed(mailbox)
                && next.lacking() == Shelves::default()
                && next.slots().bytes() <= RECORD_BYTES_MAX;
            if !is_whole
                || !has_lost_admin_key(held, &next)
                || self.has_posts_after(mailbox, last_shared(held, &next))?
            {
                return Ok(stale);
            }
            next.set_note(note.clone());
        }
        let put = Box::new(put.clone());
        let copy =
            |at, reserved| Command::Copy { mailbox: *mailbox, at, reserved, put, is_whole: true, note };
        Ok(match self.propose_record(mailbox, next, copy).map(|()| self.note_change(mailbox)) {
            Ok(()) => Verdict::OnCommit(Reply::RecordPut),
            Err(refusal) => Verdict::Now(Reply::Declined(refusal)),
        })
    }

    /// The rival lacks the keys of posts that were stored under a later record than `number`, so they would be lost.
    fn has_posts_after(&self, mailbox: &MailboxId, number: u32) -> Result<bool, Fault> {
        let (last, mut has_some) =
            (self.ledger.last(mailbox, Lane::Main), self.leader.draft.tail(mailbox).is_some());
        self.ledger.walk(mailbox, Lane::Main, last.saturating_sub(1), |_, slot| {
            has_some |= slot.record > number;
            false
        })?;
        Ok(has_some)
    }
}

/// Whether `rival` changed the admin key in a record that `held` lacks. No ancestor has.
fn has_lost_admin_key(held: &Held, rival: &Held) -> bool {
    rival.slots().on(SUCCESSIONS).any(|slot| held.slots().get(SUCCESSIONS, slot.index) != Some(&slot.data))
}

/// The number of the last ancestor that both list.
fn last_shared(held: &Held, rival: &Held) -> u32 {
    let tag = |data: &[u8]| data.first_chunk::<16>().copied();
    let shared = rival
        .slots()
        .on(HISTORY)
        .rfind(|slot| held.slots().get(HISTORY, slot.index).is_some_and(|own| tag(own) == tag(&slot.data)));
    shared.map_or(0, |slot| slot.index)
}
