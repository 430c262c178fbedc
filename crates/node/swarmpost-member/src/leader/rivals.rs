//! The one case in which a record replaces another that is not its ancestor: a former admin has the group in place of the real one.

use swarmpost_base::{MailboxId, PublicKey, codec};
use swarmpost_wire::held::Held;
use swarmpost_wire::keeping::Receipt;
use swarmpost_wire::mail::{Refusal, Reply};
use swarmpost_wire::overruled::Overruled;
use swarmpost_wire::record::{BRIDGE, Put, SUCCESSIONS, SUMS, Shelves, Succession};

use super::{Desk, Verdict};
use crate::command::Command;
use crate::ledger::Fault;
use crate::note::Note;

impl Desk<'_> {
    /// Takes a piece of a record that goes on from one before a loss, in place of one that a former admin may have made.
    pub(super) fn judge_rival(
        &mut self,
        mailbox: &MailboxId,
        receipt: &Receipt,
        put: &Put,
        signer: Option<PublicKey>,
    ) -> Result<Verdict, Fault> {
        let (held, stale) = (self.held(mailbox), Verdict::OnCommit(Reply::Declined(Refusal::Stale)));
        let is_earlier = Note::of(held).is_some_and(|note| receipt.is_made_with(&note.receipt_key, mailbox))
            && receipt.age < self.age();
        let mut next = held.clone();
        if !is_earlier || signer.is_none() || next.apply_copy(put, true).is_err() {
            return Ok(stale);
        }
        let note = held.note().filter(|_| put.last).cloned();
        if let Some(note) = &note {
            let is_whole =
                next.is_signed(mailbox) && next.lacking() == Shelves::default() && next.slots().fit();
            if !is_whole || !overrules(&next, receipt, held) {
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
}

/// Whether `rival` goes on from the record of `receipt`, which changed the admin key in a step that `held` lacks. It must
/// carry `held` too, or the posts that were saved under that would be lost.
fn overrules(rival: &Held, receipt: &Receipt, held: &Held) -> bool {
    let Some((number, overruled)) = Overruled::all_in(rival).pop() else { return false };
    let real = &overruled.real;
    let has_keys = |other: &Held| {
        real.slots()
            .on(SUCCESSIONS)
            .all(|slot| other.slots().get(SUCCESSIONS, slot.index) == Some(&slot.data))
    };
    // An admin of both lines has merged them already.
    let bridge =
        held.slots().get(BRIDGE.0, BRIDGE.1).and_then(|data| codec::decode::<Vec<Succession>>(data).ok());
    let last = real.slots().on(SUCCESSIONS).next_back().and_then(|slot| codec::decode(&slot.data).ok());
    real.id() == receipt.record
        && !bridge.zip(last).is_some_and(|(bridge, last)| bridge.contains(&last))
        && !real.lacking().meets(Shelves::default().with(SUMS).with(SUCCESSIONS))
        && has_keys(rival)
        && !has_keys(held)
        && number == rival.id().number
        && number > held.id().number
        && overruled.keeps(held, rival)
}
