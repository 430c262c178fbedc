//! The lock whose holder sends a home's outbox and downloads its attachments.
//!
//! A process that has such work and not the lock asks whether the holder is at work, by making the file one byte long.
//! A holder that can send empties it again. If none does, as when it is suspended or its proxy has gone, the asker puts a
//! locked file of its own in that one's place. The former holder sees this before it next does anything.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use swarmpost_base::Moment;

use crate::home::private;

/// Short enough for a plain `send`, which tries for four seconds.
const ANSWER_WAIT: Duration = Duration::from_millis(2500);
/// A holder that has mail in flight may only be waiting for a slow disk, and a takeover makes that mail unknown.
const BUSY_ANSWER_WAIT: Duration = Duration::from_secs(10);
/// A holder that has taken the lock back is alive, and probably behind the same cut link.
const RIVAL_ANSWER_WAIT: Duration = Duration::from_secs(60);
const ASK_GAP: Duration = Duration::from_secs(5);

/// What waits for the holder.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Backlog {
    Nothing,
    Waiting,
    InFlight,
}

pub(crate) struct TransferLock {
    path: PathBuf,
    file: File,
    standing: Standing,
    /// Whether it was taken from this process. Two that have no link would otherwise take it in turns for ever.
    was_taken: bool,
    /// Whether this process has ever taken it from another.
    has_taken: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Held,
    Idle,
    Asked { at: Moment },
    Answered { at: Moment },
}

impl TransferLock {
    pub(crate) fn open(path: PathBuf) -> io::Result<Self> {
        // The program may change its working folder.
        let path = std::path::absolute(path)?;
        Ok(Self {
            file: private().open(&path)?,
            path,
            standing: Standing::Idle,
            was_taken: false,
            has_taken: false,
        })
    }

    pub(crate) fn is_held(&self) -> bool {
        self.standing == Standing::Held
    }

    /// Takes it if it is free.
    pub(crate) fn try_take(&mut self) {
        if !self.is_held() && self.follow_path().is_ok() && self.file.try_lock().is_ok() {
            self.standing = Standing::Held;
            self.answer();
        }
    }

    pub(crate) fn release(&mut self) {
        if self.is_held() && self.file.unlock().is_err() {
            return;
        }
        if std::mem::replace(&mut self.standing, Standing::Idle) == Standing::Held {
            // Unlocking is not announced, and this is.
            self.file.set_modified(SystemTime::now()).ok();
        }
    }

    /// Keeps, loses or takes the lock, for a process that is online.
    pub(crate) fn contend(&mut self, now: Moment, has_link: bool, backlog: impl FnOnce() -> Backlog) {
        if self.is_held() {
            if self.is_replaced() {
                self.release();
                self.was_taken = true;
            } else if has_link {
                self.answer();
            }
            return;
        }
        self.try_take();
        if self.is_held() {
            return;
        }
        let backlog = if has_link || !self.was_taken { backlog() } else { Backlog::Nothing };
        let wait = match backlog {
            _ if self.has_taken && self.was_taken => RIVAL_ANSWER_WAIT,
            Backlog::InFlight => BUSY_ANSWER_WAIT,
            _ => ANSWER_WAIT,
        };
        let standing = self.standing;
        self.standing = match standing {
            _ if backlog == Backlog::Nothing => Standing::Idle,
            Standing::Asked { .. } if !self.is_asked() => Standing::Answered { at: now },
            Standing::Asked { at } if now >= at + wait && self.take_over().is_ok() => Standing::Held,
            waiting @ Standing::Asked { .. } => waiting,
            resting @ Standing::Answered { at } if now < at + ASK_GAP => resting,
            // A brief command may have asked already, and ended before the wait did.
            _ if let Some(age) = self.asked_for() => {
                Standing::Asked { at: Moment::default() + (now - Moment::default()).saturating_sub(age) }
            }
            _ if self.file.set_len(1).is_ok() => Standing::Asked { at: now },
            _ => Standing::Answered { at: now },
        };
    }

    /// When [`TransferLock::contend`] may next have something to do, though no file has changed.
    pub(crate) fn due_at(&self, now: Moment) -> Option<Moment> {
        match self.standing {
            Standing::Held | Standing::Idle => None,
            Standing::Asked { at } if now < at + ANSWER_WAIT => Some(at + ANSWER_WAIT),
            Standing::Asked { .. } => Some(now + ANSWER_WAIT),
            Standing::Answered { at } => Some((at + ASK_GAP).max(now + Duration::from_millis(1))),
        }
    }

    pub(crate) fn is_asked(&self) -> bool {
        self.file.metadata().is_ok_and(|facts| facts.len() > 0)
    }

    /// How long a question has gone unanswered.
    fn asked_for(&self) -> Option<Duration> {
        self.file.metadata().ok().filter(|facts| facts.len() > 0)?.modified().ok()?.elapsed().ok()
    }

    fn answer(&self) {
        if self.is_asked() {
            self.file.set_len(0).ok();
        }
    }

    fn is_replaced(&self) -> bool {
        match (self.path.metadata(), self.file.metadata()) {
            (Ok(named), Ok(open)) => named.ino() != open.ino(),
            (Err(error), _) => error.kind() == io::ErrorKind::NotFound,
            _ => false,
        }
    }

    /// A new file has a new holder, which has yet to be asked.
    fn follow_path(&mut self) -> io::Result<()> {
        if self.is_replaced() {
            // Making it anew at once would keep a home from being removed. A takeover makes it, if there is work.
            (self.file, self.standing) = (private().create(false).open(&self.path)?, Standing::Idle);
        }
        Ok(())
    }

    fn take_over(&mut self) -> io::Result<()> {
        let next = self.path.with_extension("next.lock");
        let file = private().open(&next)?;
        file.try_lock()?;
        fs::rename(next, &self.path)?;
        (self.file, self.has_taken) = (file, true);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pair() -> (tempfile::TempDir, TransferLock, TransferLock) {
        let folder = tempfile::tempdir().unwrap();
        let [mut holder, asker] = [(); 2].map(|()| TransferLock::open(folder.path().join("lock")).unwrap());
        holder.try_take();
        (folder, holder, asker)
    }

    fn seconds(count: u64) -> impl Iterator<Item = Moment> {
        (0..count).map(|second| Moment::default() + Duration::from_secs(second))
    }

    #[test]
    fn a_holder_with_a_link_keeps_the_lock() {
        let (_folder, mut holder, mut asker) = pair();
        for now in seconds(60) {
            asker.contend(now, true, || Backlog::Waiting);
            holder.contend(now, true, || Backlog::Waiting);
            assert!(holder.is_held() && !asker.is_held());
        }
    }

    #[test]
    fn a_silent_holder_loses_it_only_to_one_with_work_and_later_with_mail_in_flight() {
        for (backlog, taken_at) in
            [(Backlog::Nothing, None), (Backlog::Waiting, Some(3)), (Backlog::InFlight, Some(10))]
        {
            let (_folder, mut holder, mut asker) = pair();
            let is_taken = |now| {
                asker.contend(now, false, || backlog);
                asker.is_held()
            };
            assert_eq!(seconds(60).position(is_taken), taken_at);
            holder.contend(Moment::default(), true, || backlog);
            assert_ne!(holder.is_held(), asker.is_held());
        }
    }

    #[test]
    fn a_question_that_an_earlier_command_left_counts_towards_the_wait() {
        let (_folder, _holder, mut asker) = pair();
        asker.file.set_len(1).unwrap();
        asker.file.set_modified(SystemTime::now() - BUSY_ANSWER_WAIT).unwrap();
        seconds(62).skip(60).for_each(|now| asker.contend(now, true, || Backlog::InFlight));
        assert!(asker.is_held());
    }

    #[test]
    fn two_on_a_link_that_keeps_being_cut_do_not_take_it_in_turns() {
        let (_folder, mut first, mut second) = pair();
        let mut holders = vec![true];
        for (count, now) in seconds(300).enumerate() {
            // Each has its link for five seconds in fifteen.
            first.contend(now, count % 15 < 5, || Backlog::Waiting);
            second.contend(now, (count + 7) % 15 < 5, || Backlog::Waiting);
            holders.push(first.is_held());
        }
        holders.dedup();
        assert!(holders.len() <= 3, "it changed hands {} times", holders.len() - 1);
    }

    #[test]
    fn two_without_links_change_places_once_and_the_first_to_get_one_takes_over() {
        let (_folder, mut first, mut second) = pair();
        for (count, now) in seconds(60).enumerate() {
            second.contend(now, false, || Backlog::Waiting);
            first.contend(now, count >= 50, || Backlog::Waiting);
            assert_eq!(first.is_held(), !(3..53).contains(&count), "{count}");
        }
        assert!(!second.is_held());
    }
}
