//! The leader's part in custody: beginning epochs, giving stubs, and judging those that come back.

use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{Extras, Moment};
use swarmpost_map::{Date, Epoch, EpochName, Epochs, Expiry, Kept, LossKind, SavedAt, Start};
use swarmpost_onion::UncheckedRequest;
use swarmpost_replica::History;
use swarmpost_wire::custody::{CHECKED, EPOCHS, EXPIRED, LOST, STUB, Stub};
use swarmpost_wire::keeping::Age;
use swarmpost_wire::mail::{Item, ItemId, LossMark, NotSaved, Op, Refusal, Reply};

use super::{Desk, Leader, Origin};
use crate::command::{Command, Lanes};
use crate::custody::{Custody, LASTING_BYTES};
use crate::ledger::{Fault, Print};

const SPENT_MAX: usize = 64;
/// How many declared losses a restore may have undone, for a stub from after them to prove it.
const UNDONE_LOSSES_MAX: usize = 8;
/// A restored directory may sign nothing for half of this.
const CLAIM_TOLD_FOR: Duration = Duration::from_hours(1);

fn next_key(key: &[u8; 32]) -> [u8; 32] {
    let mut next = blake3::derive_key("swarmpost next stub key 1", key);
    next[..LASTING_BYTES].copy_from_slice(&key[..LASTING_BYTES]);
    next
}

fn is_since_last_declared_loss(stub: &Stub, custody: &Custody) -> bool {
    let keys = std::iter::successors(Some(custody.stub_key), |key| Some(next_key(key)));
    keys.take(1 + UNDONE_LOSSES_MAX).any(|key| stub.is_made_with(&key))
}

impl Leader {
    /// Whether the directory should hear that a sender claims a loss.
    pub fn has_claim_of_loss(&self, now: Moment) -> bool {
        self.draft.loss_claimed_at.is_some_and(|at| now - at < CLAIM_TOLD_FOR)
    }
}

impl Desk<'_> {
    /// The last in the log, committed or not.
    pub(super) fn custody(&self) -> Option<&Custody> {
        self.leader.draft.custody.as_ref().or(self.ledger.custody())
    }

    /// Whether mail may have been lost since the last epoch began.
    pub fn is_epoch_due(&self) -> bool {
        self.custody().is_none_or(|last| {
            last.term_in_epoch(self.leader.term).is_none() || self.age_after(last) != last.age
        })
    }

    /// This node's map may be behind that of the leader before.
    fn age_after(&self, last: &Custody) -> Age {
        Age { maps: self.age().maps.max(last.age.maps), ..self.age() }
    }

    /// Logs an epoch if one is due. Full disks store no mail, and an entry that they refused would hold up expiries.
    pub fn begin_epoch(&mut self) -> Result<(), Refusal> {
        if !self.is_epoch_due() || !self.replicas.has_room(self.now, self.shard) {
            return Ok(());
        }
        self.adopt_rules()?;
        let (mut custody, mut kept) = match self.custody() {
            Some(last) => (last.clone(), self.kept(last)),
            // This log has given no stub, so any that exists is from another.
            None => {
                (Custody { stub_key: self.leader.random.random(), ..Custody::default() }, Kept::default())
            }
        };
        let (term, age) = (self.leader.term, self.age_after(&custody));
        let published = self.network.map.epochs(self.shard);
        let is_behind = self.custody().is_none() || published.is_later_than(&custody.epochs);
        let is_new_history = age.history != custody.age.history;
        let own =
            Expiry { epoch: custody.epochs.current(), through: self.ledger.expired().main, is_stale: false };
        if let Some(index) = published.first_back().filter(|_| published.current() == own.epoch) {
            custody.epochs.note_back(index);
        }
        if is_new_history && is_behind {
            // The loss took some epochs too, and only the map still knows when they began.
            (custody.epochs, kept) =
                (custody.epochs.followed_by(&published).unwrap_or(published), Kept::default());
        }
        if custody.term_in_epoch(term).is_none() || age != custody.age {
            let kind =
                if age.history == custody.age.history { LossKind::Restored } else { LossKind::Declared };
            // A new history of maps calls for one more election. Its epoch must not pass for a further loss.
            let first_term =
                History { number: swarmpost_map::History::log_number(age.maps), mark: 0 }.first_term();
            let ends_restore = age.maps > 0 && custody.term < first_term && first_term <= term;
            let epoch = Epoch {
                name: EpochName(self.leader.random.random_range(1..=u32::MAX).to_le_bytes()),
                kept,
                began: self.roster_time(&custody),
                start: Some(self.start_after(&custody.epochs, own, kept, is_new_history)),
                loss: (age != custody.age || ends_restore).then_some(kind),
            };
            self.catch_up_on_expiry(&custody.epochs, own)?;
            custody.epochs.begin(epoch, self.rules().retention);
            custody.mark.take_if(|_| age.history != custody.age.history);
            if age != custody.age {
                // This loss covers every stub so far, which must not prove it a second time after the next election.
                custody.stub_key = next_key(&custody.stub_key);
            }
            (custody.term, custody.age) = (term, age);
        }
        self.propose(&Command::Custody(Box::new(custody))).map(drop)
    }

    fn kept(&self, last: &Custody) -> Kept {
        let blank = self.ledger.first_blank().filter(|_| self.age().history != last.age.history);
        let last_mail = self.last_mail();
        let indexes = (1..=self.replicas.last_index(self.shard).unwrap_or(0)).rev();
        let mut terms = indexes.map_while(|index| self.replicas.term(self.shard, index));
        Kept::new(
            blank.map_or(last_mail, |index| last_mail.min(index - 1)),
            terms.find_map(|term| last.term_in_epoch(term)),
        )
    }

    /// What is known, as an epoch begins, of the mail that had expired in the earlier ones.
    fn start_after(&self, earlier: &Epochs, own: Expiry, kept: Kept, is_new_history: bool) -> Start {
        let heard = self.network.roster.expiry(self.shard);
        let [by_directory, by_log] = [heard, own].map(|expiry| earlier.expired_by(expiry));
        Start {
            at: Date::of(self.now.wall),
            retention_seconds: self.rules().retention.as_secs().try_into().unwrap_or(u32::MAX),
            expired: by_directory.max(by_log).filter(|through| *through > kept.index()).unwrap_or(0),
            // Any other start may be a restore, which the directory has shared.
            is_expiry_known: is_new_history && by_directory.is_some() && !heard.is_stale,
            first_back: None,
        }
    }

    /// A shard may go on from a member that was long away. What has expired since must not be served again.
    fn catch_up_on_expiry(&mut self, earlier: &Epochs, own: Expiry) -> Result<(), Refusal> {
        let heard = earlier.expired_by(self.network.roster.expiry(self.shard));
        // Past this, the directory's indexes are another log's.
        let shared = earlier.expired_by(Expiry { through: self.last_mail(), ..own });
        match heard.min(shared).filter(|main| *main > own.through) {
            Some(main) => self.propose(&Command::Expire(Lanes { main, ..self.ledger.expired() })).map(drop),
            None => Ok(()),
        }
    }

    /// It never falls along a shard's epochs.
    fn roster_time(&self, custody: &Custody) -> Date {
        let began = custody.epochs.listed().last().map(|epoch| epoch.began);
        began.unwrap_or_default().max(self.network.roster.time())
    }

    /// When the mail at `index` was saved, since a repeat gives it no new life.
    ///
    /// It is never before its epoch began, so that its stub can prove that epoch lost.
    fn date_of(&self, index: u64, custody: &Custody) -> Date {
        let (now, calendar) =
            (Date::of(self.now.wall).max(self.network.roster.time()), self.ledger.calendar());
        let age = calendar.stored_by(index).map_or(0, |stored| (calendar.time() - stored).as_secs());
        let began =
            custody.epochs.listed().last().map_or(Date::UNKNOWN, |epoch| epoch.began.max(Date::UNKNOWN));
        Date(now.0.saturating_sub(age.try_into().unwrap_or(u32::MAX)).max(began.0.saturating_add(1)))
    }

    /// Logs that lost heads are back at these indexes, so that no old log hands them over once they have expired.
    pub(super) fn note_back(&mut self, mut heads: Vec<(Print, u64)>) {
        heads.retain(|&(print, index)| self.ledger.returned().index_of(print) != Some(index));
        let Some(first) = heads.iter().map(|(_, index)| *index).min() else { return };
        // The mail is stored, so nothing may be refused now.
        self.propose(&Command::Returned(heads)).ok();
        if let Some(mut custody) =
            self.custody().filter(|it| it.epochs.first_back().is_none_or(|noted| first < noted)).cloned()
            && custody.epochs.note_back(first)
        {
            self.propose(&Command::Custody(Box::new(custody))).ok();
        }
    }

    /// A stub for all the mail so far.
    pub(super) fn last_stub(&self) -> Option<Stub> {
        let custody = self.custody()?;
        let saved = SavedAt {
            epoch: custody.epochs.current(),
            term: custody.term_in_epoch(self.leader.term)?,
            index: self.last_mail(),
            time: self.date_of(u64::MAX, custody),
        };
        Some(Stub::new(&custody.stub_key, saved))
    }

    fn last_mail(&self) -> u64 {
        self.ledger.last_mail().max(self.leader.draft.last_mail)
    }

    /// Does what must come before a request is judged.
    pub(super) fn keep_custody(&mut self, extras: &Extras) -> Result<(), Refusal> {
        self.begin_epoch()?;
        if self.is_epoch_due() && extras.get(CHECKED).is_some() {
            return Err(Refusal::DiskFull);
        }
        let is_proof = |(custody, stub): &(&Custody, Stub)| {
            custody.epochs.is_news_of_loss(stub.saved)
                && !custody.spent.contains(&stub.saved.epoch)
                && is_since_last_declared_loss(stub, custody)
        };
        let Some((custody, stub)) = self.custody().zip(extras.get(LOST)).filter(is_proof) else {
            let both = self.custody().zip(extras.get(LOST));
            if both
                .is_some_and(|(custody, stub)| custody.epochs.has_lost(stub.saved, &self.network.map.lives()))
            {
                self.leader.draft.loss_claimed_at = Some(self.now.moment);
            }
            return Ok(());
        };
        tracing::warn!(shard = %self.shard, "a sender has proved that saved mail was lost");
        let mut custody = custody.clone();
        // A listed epoch shows by itself which cut it proves, and may be cut again.
        if custody.epochs.after(stub.saved.epoch).is_none() {
            custody.spent.insert(0, stub.saved.epoch);
            custody.spent.truncate(SPENT_MAX);
        }
        self.tell_of_proof(custody)
    }

    /// A restore of every node may have undone a removal here too, though nobody has connected who can prove that.
    pub fn follow_proofs(&mut self) -> Result<(), Refusal> {
        let Some(custody) = self.custody().filter(|_| !self.is_epoch_due()) else { return Ok(()) };
        let seen = Some((self.network.map.version, custody.epochs.current()));
        if self.leader.proofs_followed != seen && self.network.map.proves_restore_of(&custody.epochs) {
            if !self.replicas.has_room(self.now, self.shard) {
                return Err(Refusal::DiskFull);
            }
            let custody = custody.clone();
            if !self.may_do_chores() {
                return Ok(());
            }
            self.tell_of_proof(custody)?;
        }
        self.leader.proofs_followed = seen;
        Ok(())
    }

    fn tell_of_proof(&mut self, mut custody: Custody) -> Result<(), Refusal> {
        custody.epochs.note_proof();
        custody.mark = Some(LossMark(self.leader.random.random()));
        self.propose(&Command::Custody(Box::new(custody))).map(drop)
    }

    /// Whether the sender has mail here that it has not checked against the last epoch.
    pub(super) fn requires_other_epoch(&self, extras: &Extras) -> bool {
        let both = extras.get(CHECKED).zip(self.custody());
        both.is_some_and(|(checked, custody)| {
            checked.is_required && checked.epoch != custody.epochs.current()
        })
    }

    /// What goes with `reply`. Like an acknowledgment, it holds only if this node still leads.
    pub(super) fn reply_extras(&mut self, asked: &UncheckedRequest, reply: &Reply) -> Result<Extras, Fault> {
        let mut extras = Extras::default();
        let Some((checked, custody)) = asked.extras.get(CHECKED).zip(self.custody()) else {
            return Ok(extras);
        };
        let epoch = custody.epochs.current();
        if checked.epoch != epoch || asked.extras.get(LOST).is_some() {
            extras.set(EPOCHS, &custody.epochs.for_sender_in(checked.epoch));
        }
        let (mailbox, mut heads) = (&asked.request.mailbox, Vec::new());
        for head in called_saved(&asked.request.op, reply).into_iter().filter(|item| item.part.is_none()) {
            heads.extend(self.find(mailbox, head)?.map(|place| (head.id, place.index)));
        }
        if let Some(index) = heads.iter().map(|(_, index)| *index).max() {
            let term = custody.term_in_epoch(self.leader.term).unwrap_or(u8::MAX);
            let saved = SavedAt { epoch, term, index, time: self.date_of(index, custody) };
            extras.set(STUB, &Stub::new(&custody.stub_key, saved));
            if let through @ 1.. = self.ledger.expired().main {
                extras.set(EXPIRED, &through);
            }
        }
        // Anybody can mark mail, so that must cost a shard nothing unless it has had a loss.
        if self.origin == Origin::Resent && custody.epochs.last_loss().is_some() {
            self.note_back(heads.into_iter().map(|(id, index)| (Print::of(mailbox, id), index)).collect());
        }
        Ok(extras)
    }
}

fn called_saved(op: &Op, reply: &Reply) -> Vec<ItemId> {
    match (op, reply) {
        (Op::Send(items) | Op::PostIn { items, .. }, Reply::Sent { saved, rest }) => {
            let mut all = Vec::from_iter(items.iter().take((*saved).into()).map(Item::item_id));
            if let Some(NotSaved::Refused(Refusal::IdTaken(id))) = *rest {
                all.push(ItemId { id, part: None });
            }
            all
        }
        (Op::Probe(items), Reply::Probed(held)) => {
            items.iter().zip(held).filter(|(_, is_held)| **is_held).map(|(item, _)| *item).collect()
        }
        _ => Vec::new(),
    }
}
