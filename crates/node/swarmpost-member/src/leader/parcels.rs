//! Taking the mail that a member hands over from a log which it has set aside.

use swarmpost_base::Extras;
use swarmpost_map::Date;
use swarmpost_wire::custody::{EPOCHS, STUB};
use swarmpost_wire::mail::{NotSaved, Refusal, Reply};
use swarmpost_wire::record::RecordId;

use super::judge::{FirstSaved, Stop};
use super::{Asker, Desk, Held, Origin};
use crate::hand_over::{OldMail, Parcel};
use crate::ledger::{Fault, Print};
use crate::peer::Outcome;

impl Desk<'_> {
    /// Returns the outcome, unless that awaits a commit. It counts the items that need not be offered again.
    pub fn take_parcel(&mut self, asker: Asker, parcel: &Parcel) -> Result<Option<Outcome>, Fault> {
        self.origin = Origin::HandedOver;
        let declined = |refusal| Ok(Some(Reply::Declined(refusal).into()));
        let is_ready =
            self.age().history >= parcel.history && self.begin_epoch().is_ok() && !self.is_epoch_due();
        let Some(custody) = self.custody().filter(|_| is_ready) else { return declined(Refusal::NoQuorum) };
        let mut extras = Extras::default().with(EPOCHS, &custody.epochs);
        let (mut saved, mut rest, mut back) = (0, None, Vec::new());
        for mail in &parcel.mail {
            let taken = self.take_old_mail(mail);
            back.extend(self.place_of_head(mail)?);
            match taken {
                // Only its sender can make such a file whole.
                Ok(()) | Err(Stop::Refused(Refusal::PartsMissing)) => saved += 1,
                Err(Stop::Fault(fault)) => return Err(fault),
                Err(Stop::Refused(refusal)) => {
                    rest = Some(NotSaved::Refused(refusal));
                    break;
                }
            }
        }
        self.note_back(back);
        if let Some(stub) = self.last_stub() {
            extras.set(STUB, &stub);
        }
        match self.confirm_quorum() {
            Ok(index) => {
                let reply = Reply::Sent { saved, rest };
                self.leader.hold(Held { index, since: self.now.moment, asker, mailbox: None, reply, extras });
                Ok(None)
            }
            Err(refusal) => declined(refusal),
        }
    }

    /// It has been called saved, so no quota or ration keeps it out. A post needs the record that it was sealed for, or a descendant.
    fn take_old_mail(&mut self, mail: &OldMail) -> Result<(), Stop> {
        let OldMail { mailbox, record: (number, tag), item, saved_at, lost_in, .. } = mail;
        let expired = self.ledger.expired().main.max(self.leader.draft.expired.main);
        let back_at = self.ledger.returned().index_of(Print::of(mailbox, item.id));
        let is_outlived = back_at.is_some_and(|index| index <= expired);
        if self.network.map.shard_of(mailbox) != self.shard
            || is_outlived
            || self.is_overtaken(mail, expired)?
            || self.holds(mailbox, item.item_id())?
        {
            return Ok(());
        }
        if *number > 0 && self.is_recovering(mailbox) {
            return Err(Refusal::Busy { retry_after_ms: 0 }.into());
        }
        self.open_deposits(mailbox)?;
        let held = self.held(mailbox);
        if *number > held.id().number && !held.is_lock() {
            // Stored now, it could be passed by a reader who cannot open it yet.
            return Err(Refusal::Stale.into());
        }
        let is_in_line = match *tag {
            Some(tag) => held.descends_from(RecordId { number: *number, tag }),
            None => *number <= held.id().number,
        };
        if is_in_line || held.is_lock() || held.check_post(None, None).is_ok() {
            let parts = self.parts_of(mailbox, item)?;
            let loss =
                self.custody().and_then(|it| it.epochs.listed().iter().find(|it| it.name == *lost_in)?.start);
            let first_saved = match loss {
                Some(loss) if loss.at.is_known() && loss.at < Date::of(*saved_at) => {
                    FirstSaved::WhileCutOff(*saved_at)
                }
                _ => FirstSaved::BeforeLoss(*saved_at),
            };
            self.append(mailbox, item, parts, Some(first_saved))?;
        }
        Ok(())
    }

    /// With no loss, the end of a log was never saved, and its sender has gone on. It may have sent the mail again, without a mark
    /// and so long ago that the ID is forgotten. Or it may have been told that other words have taken its label.
    fn is_overtaken(&self, mail: &OldMail, expired: u64) -> Result<bool, Fault> {
        let Some(epochs) = self.custody().map(|custody| &custody.epochs) else { return Ok(false) };
        Ok(mail.may_be_unsaved
            && !epochs.has_loss_from(mail.lost_in)
            && (epochs.has_expired_from(mail.lost_in, expired)
                || self.first_under_label(&mail.mailbox, mail.item.id)?.is_some()))
    }

    fn place_of_head(&self, OldMail { mailbox, item, .. }: &OldMail) -> Result<Option<(Print, u64)>, Fault> {
        let place = if item.item_id().part.is_none() { self.find(mailbox, item.item_id())? } else { None };
        Ok(place.map(|place| (Print::of(mailbox, item.id), place.index)))
    }
}
