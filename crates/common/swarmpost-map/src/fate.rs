//! What has become of saved mail, going by where and when it was saved.
//!
//! Only a log index can call mail expired. A date can at most leave it to its sender, so no wrong clock loses it in silence.
//! `journal/decisions/storage/one-date.md` has the other rules that were weighed.

use std::time::Duration;

use crate::epochs::{PUBLISHED_MAX, cut};
use crate::{Date, Epoch, EpochName, Epochs, Expiry, Lives, LossKind, SavedAt};

/// See [`Epochs::fate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The shard has it, or had it until it expired.
    Kept,
    /// It was still waiting when the shard lost it, so it is to be stored again.
    Lost,
    /// The shard lost it, unless it had expired first. No node can say which.
    InDoubt,
}

impl Epochs {
    /// Whether the shard may have lost that mail before it expired.
    pub fn has_lost(&self, saved: SavedAt, lives: &Lives) -> bool {
        self.fate(saved, lives) != Fate::Kept
    }

    /// What has become of that mail.
    pub fn fate(&self, saved: SavedAt, lives: &Lives) -> Fate {
        let is_named = self.after(saved.epoch).is_some();
        if !is_named && Some(saved.time) <= self.forgotten {
            return Fate::Kept;
        }
        let Some(cut) = self.cut_of(saved) else { return if is_named { Fate::Kept } else { Fate::Lost } };
        let may_be_of_older_disks =
            !is_named && self.listed.iter().any(|it| it.loss == Some(LossKind::Restored));
        let is_undated = !saved.time.is_known() && !cut.began.is_known();
        if is_undated && !may_be_of_older_disks && !self.was_waiting(saved, cut, lives) {
            return Fate::Kept;
        }
        match cut.start {
            Some(start) if is_named && saved.index <= start.expired => Fate::Kept,
            Some(start) if is_named && start.is_expiry_known => Fate::Lost,
            Some(start) if saved.time.is_known() && start.at.since(saved.time) > start.life() => {
                Fate::InDoubt
            }
            _ => Fate::Lost,
        }
    }

    /// The first epoch to lack that mail.
    pub fn cut_of(&self, saved: SavedAt) -> Option<&Epoch> {
        if let Some(later) = self.after(saved.epoch) {
            return cut(later, saved);
        } else if !saved.time.is_known() {
            return self.listed.first();
        }
        // Its whole epoch was given up. Or a long list has left that out, and the mail lasted until the next loss.
        let mut later = self.listed.iter().filter(|epoch| epoch.date() >= saved.time);
        let loss = later.clone().find(|epoch| epoch.loss.is_some() && self.listed.len() >= PUBLISHED_MAX);
        loss.or(later.next()).or(self.listed.last())
    }

    /// The index through which the log of the last epoch had expired, if what was `heard` is of that log.
    pub fn expired_by(&self, heard: Expiry) -> Option<u64> {
        let later = self.after(heard.epoch).or((heard.through == 0).then_some(&[]))?;
        Some(later.iter().map(|epoch| epoch.kept.index()).fold(heard.through, u64::min))
    }

    /// The index of the first lost mail that the last epoch has stored again.
    pub fn first_back(&self) -> Option<u64> {
        self.listed.last()?.start?.first_back
    }

    /// Notes that lost mail is back at `index`. Returns whether that is news.
    pub fn note_back(&mut self, index: u64) -> bool {
        let Some(Epoch { kept, start: Some(start), .. }) = self.listed.last_mut() else { return false };
        let is_news = index > kept.index() && start.first_back.is_none_or(|first| index < first);
        if is_news {
            start.first_back = Some(index);
        }
        is_news
    }

    /// Whether anything worse than a reboot is known to have happened, as epoch `lost_in` began or since.
    pub fn has_loss_from(&self, lost_in: EpochName) -> bool {
        let mut since = self.listed.iter().skip_while(|epoch| epoch.name != lost_in).peekable();
        // Only a loss makes a shard forget so recent an epoch.
        since.peek().is_none() || since.any(|epoch| epoch.loss.is_some())
    }

    /// Whether any mail from epoch `lost_in` or a later one has expired, in a log that has `expired` so far.
    pub fn has_expired_from(&self, lost_in: EpochName, expired: u64) -> bool {
        let first = self.listed.iter().position(|epoch| epoch.name == lost_in).unwrap_or(self.listed.len());
        (first..self.listed.len())
            .any(|place| has_expired(self.listed[place].kept.index() + 1, &self.listed[place + 1..], expired))
    }

    /// Whether a member could still hand over what the last loss took, so that groups should keep their old keys.
    pub fn awaits_hand_over(&self, now: Date) -> bool {
        self.last_loss()
            .is_some_and(|loss| now.since(loss.date()) < Self::LISTED_FOR || !self.has_mail_back())
    }

    fn has_mail_back(&self) -> bool {
        let place = self.listed.iter().rposition(|epoch| epoch.loss.is_some()).unwrap_or(self.listed.len());
        self.listed[place..].iter().any(|epoch| epoch.start.is_some_and(|it| it.first_back.is_some()))
    }

    /// Whether lost mail has come back after a loss that is not yet [`Epochs::LISTED_FOR`] old.
    pub fn is_healing(&self, now: Date) -> bool {
        self.has_mail_back() && self.last_loss().is_some_and(|loss| now.since(loss.date()) < Self::LISTED_FOR)
    }

    /// Whether mail that another shard saved at `time` would go again, had it met this `loss`. It is a close guess.
    pub fn would_resend(&self, time: Date, loss: &Epoch, lives: &Lives) -> bool {
        match loss.start {
            Some(start) if time.is_known() => {
                // The roster's time stands while a shard is out, and so did the age of its mail.
                let is_waiting = match start.is_expiry_known && loss.began.is_known() {
                    true => loss.began.since(time).as_secs() <= start.retention_seconds.into(),
                    false => start.at.since(time) <= start.life(),
                };
                time <= start.at && is_waiting
            }
            _ => {
                !loss.began.is_known()
                    && time <= loss.began
                    && self.was_waiting(SavedAt { time, ..SavedAt::default() }, loss, lives)
            }
        }
    }

    /// How long ago `epoch` may have begun, for its lost mail to be unexpired yet.
    pub(crate) fn life_in(&self, epoch: &Epoch) -> Duration {
        epoch.start.map_or(Duration::from_secs(self.life_seconds.into()), |start| start.life())
    }
}

/// Whether the entry at `index` expired before one of the `later` epochs cut it off, or by now.
fn has_expired(index: u64, later: &[Epoch], expired: u64) -> bool {
    for epoch in later {
        if epoch.start.is_some_and(|start| index <= start.expired) {
            return true;
        } else if epoch.kept.index() < index {
            return false;
        }
    }
    index <= expired
}

#[cfg(test)]
mod tests {
    use swarmpost_base::codec;

    use super::*;
    use crate::{Kept, Start};

    const DAY: u32 = 86_400;
    const RETENTION: Duration = Duration::from_hours(14 * 24);

    fn day(number: u32) -> Date {
        Date(1_800_000_000 + number * DAY)
    }

    fn epoch(name: u8, kept: u64, on: u32, start: Start) -> Epoch {
        let start = Some(Start { at: day(on), retention_seconds: 14 * DAY, ..start });
        Epoch { name: EpochName([name; 4]), kept: Kept::new(kept, None), began: day(on), loss: None, start }
    }

    fn fate(epochs: &Epochs, name: u8, index: u64, time: Date) -> Fate {
        epochs.fate(SavedAt { epoch: EpochName([name; 4]), term: 0, index, time }, &Lives::default())
    }

    #[test]
    fn no_date_calls_mail_expired_and_none_counts_if_the_shard_was_watched() {
        for (is_expiry_known, of_old_mail) in [(true, Fate::Lost), (false, Fate::InDoubt)] {
            let mut epochs = Epochs::default();
            epochs.begin(
                epoch(1, 10, 100, Start { expired: 20, is_expiry_known, ..Start::default() }),
                RETENTION,
            );
            assert_eq!([20, 21].map(|index| fate(&epochs, 0, index, day(99))), [Fate::Kept, Fate::Lost]);
            assert_eq!([20, 21].map(|index| fate(&epochs, 0, index, day(0))), [Fate::Kept, of_old_mail]);
            assert_eq!([0, 99].map(|on| fate(&epochs, 7, 1, day(on))), [Fate::InDoubt, Fate::Lost]);
        }
    }

    #[test]
    fn the_epochs_and_stubs_of_release_0_6_protect_their_mail_through_later_epochs() {
        let released = (EpochName([1; 4]), Kept::new(10, None), 30 * DAY, Some(LossKind::Declared));
        let bytes = codec::encode(&(EpochName::default(), vec![released], 15 * DAY, None::<u32>));
        let mut epochs: Epochs = codec::decode(&bytes).unwrap();
        assert_eq!(codec::encode(&epochs), bytes);
        // The changelog has operators raise the retention for the upgrade.
        epochs.begin(epoch(2, 90, 0, Start::default()), 4 * RETENTION);
        epochs.begin(epoch(3, 0, 40, Start { expired: 50, ..Start::default() }), RETENTION);
        assert_eq!([10, 20].map(|on| fate(&epochs, 0, 11, Date(on * DAY))), [Fate::Kept, Fate::Lost]);
        assert_eq!([50, 51].map(|index| fate(&epochs, 1, index, Date(31 * DAY))), [Fate::Kept, Fate::Lost]);
    }

    #[test]
    fn epochs_tell_what_has_happened_since_one_of_them_began() {
        let (mut epochs, lost_in) = (Epochs::default(), EpochName([1; 4]));
        epochs.begin(epoch(1, 10, 0, Start::default()), RETENTION);
        assert!(!epochs.note_back(10) && epochs.note_back(30) && !epochs.note_back(31));
        assert_eq!([10, 11].map(|expired| epochs.has_expired_from(lost_in, expired)), [false, true]);
        assert_eq!([1, 9].map(|name| epochs.has_loss_from(EpochName([name; 4]))), [false, true]);
        epochs
            .begin(Epoch { loss: Some(LossKind::Declared), ..epoch(2, 0, 20, Start::default()) }, RETENTION);
        epochs.begin(epoch(3, 40, 21, Start::default()), RETENTION);
        assert_eq!([1, 2, 3].map(|name| epochs.has_loss_from(EpochName([name; 4]))), [true, true, false]);
    }

    #[test]
    fn a_clock_that_is_years_fast_after_a_reboot_has_no_epoch_forgotten() {
        let mut epochs = Epochs::default();
        (1..4).for_each(|name| epochs.begin(epoch(name, 10, name.into(), Start::default()), RETENTION));
        epochs.begin(Epoch { began: day(4), ..epoch(4, 10, 999, Start::default()) }, RETENTION);
        assert_eq!(fate(&epochs, 1, 11, day(1)), Fate::Lost);
    }
}
