//! Changes that are held until the worker says whether they still want them, and how each is put in words.

use std::collections::BTreeMap;

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_group::tracker::{Decisions, Standing};
use swarmpost_group::{Cause, Question, Rejection, Wish};
use swarmpost_store::Setting;

use super::{Groups, Kept, Leaving};
use crate::social::InputError;
use crate::{Result, Row, Tx};

/// The setting that holds them. Few groups have any.
const DECISIONS: Setting<BTreeMap<PublicKey, Decisions>> = Setting::new("decisions about groups");

impl Tx<'_> {
    /// Each of a group's held changes, with the reason. They hold names: escape them before showing them.
    pub fn questions(&self, key: &PublicKey) -> Result<Vec<String>> {
        let (questions, kept) = (self.groups().decisions(key)?.questions, self.groups().get(key)?);
        let of_posts = kept.and_then(|kept| self.groups().question_of_posts(&kept).transpose());
        questions.iter().map(|question| self.question_text(question)).chain(of_posts).collect()
    }

    /// Queues a group's held changes again, knowing what has happened since. A held leave then closes the group,
    /// and held posts go.
    ///
    /// To make only some of them, ask for those anew, and cancel the rest.
    pub fn confirm_changes(&self, key: &PublicKey) -> Result<()> {
        let questions = self.groups().decisions(key)?.questions;
        if questions.iter().any(|question| question.cause == Cause::Forgotten) {
            return Err(InputError::RemovalForgotten.into());
        }
        self.take_held(key)?;
        if questions.iter().any(|question| question.cause == Cause::Unvouched) {
            self.groups().update(key, |kept| kept.tracker.go_on())?;
        }
        if questions.iter().any(|question| question.cause == Cause::OwnWord) {
            let me = self.identity().address();
            self.groups().update(key, |kept| kept.tracker.hear_word(me, kept.tracker.era()))?;
        }
        let (leaves, changes): (Vec<_>, Vec<_>) =
            questions.into_iter().partition(|one| one.cause == Cause::WouldClose);
        for Question { wish, .. } in changes {
            // A leave waits for this answer.
            let leaver = self.groups().get(key)?.filter(|kept| kept.tracker.standing() == Standing::Leaving);
            self.queue_change(leaver.map_or_else(|| self.administered(key), Ok)?, wish)?;
        }
        if leaves.is_empty() { Ok(()) } else { self.close_group(key) }
    }

    /// Gives up a group's held changes. Posts that were held behind a removal then go, to that person too.
    /// Those that were held since the worker had been out are cancelled.
    pub fn cancel_changes(&self, key: &PublicKey) -> Result<()> {
        self.take_held(key)?.into_iter().try_for_each(|row| self.cancel(row).map(drop))
    }

    /// Ends a group's questions, and returns the posts that were in question.
    fn take_held(&self, key: &PublicKey) -> Result<Vec<Row>> {
        self.group(key)?.ok_or(InputError::NotAGroup)?;
        let mut kept = self.groups().get(key)?.ok_or(InputError::NothingHeld)?;
        let posts = self.groups().refused_posts(&kept)?;
        kept.refused_posts.clear();
        match self.groups().step(&mut kept, |tracker, cx| tracker.take_questions(cx))?.is_empty()
            && posts.is_empty()
        {
            true => Err(InputError::NothingHeld.into()),
            false => self.retry_refused().map(|()| posts),
        }
    }

    pub(super) fn question_text(&self, question: &Question) -> Result<String> {
        let why = match (question.cause, &question.wish) {
            (Cause::Overtaken, Wish::Rename(_)) => "the group was renamed meanwhile".to_owned(),
            (Cause::Overtaken, _) => "their place in the group was changed meanwhile".to_owned(),
            (Cause::WouldClose, _) => {
                "you are its only admin, so that would close it for everyone".to_owned()
            }
            (Cause::Rejected(why @ Rejection::NotAdmin), _) => format!("{why}. Ask one to, or give it up with `group cancel`"),
            (Cause::Rejected(why), _) => why.to_string(),
            (Cause::Behind, _) => "only an admin can make your other held changes".to_owned(),
            (Cause::Unvouched, _) => {
                "the group's swarm has had a loss, and that admin has not vouched for it since. If you confirm before they do, every member's posts wait until they run `group join`".to_owned()
            }
            (Cause::PostsWait, _) => "your announcements had to wait; confirm it once they have gone".to_owned(),
            (Cause::OwnWord, _) => {
                "the group's swarm has had a loss. Sync any of your other devices that has changed it, and check its members, before you confirm or vouch".to_owned()
            }
            (Cause::Inherited, _) => "it was waiting when this home was copied, and may be out of date".to_owned(),
            (Cause::Aged, _) => "it has waited for over 14 days, and may be out of date".to_owned(),
            (Cause::NameMoved, _) => "you have removed or moved a name that you typed for it, on another device".to_owned(),
            (Cause::Forgotten, _) => "damage to this device has lost whom".to_owned(),
        };
        Ok(format!("{} is held: {why}", self.wish_text(&question.wish)?))
    }

    pub(super) fn wish_text(&self, wish: &Wish) -> Result<String> {
        let names = self.names_text(wish.people(), 0)?;
        Ok(match wish {
            Wish::Add(_) => format!("adding {names}"),
            Wish::Remove(people) if people.is_empty() => "removing somebody".to_owned(),
            Wish::Remove(_) => format!("removing {names}"),
            Wish::Release(person, _) if *person != self.identity().address() => {
                format!("letting {names} leave")
            }
            Wish::Release(..) | Wish::Close(..) => "leaving".to_owned(),
            Wish::Promote(_) => format!("making {names} admin"),
            Wish::Demote(_) => format!("making {names} an ordinary member"),
            Wish::AddPosters(_) => format!("making {names} a poster"),
            Wish::RemovePosters(_) => format!("stopping {names} being a poster"),
            Wish::KeepRoll => "letting its posters check its guests".to_owned(),
            Wish::Reopen => "opening it again".to_owned(),
            Wish::SetTimer(_) => "changing the timer".to_owned(),
            Wish::Rename(name) => format!("renaming it to {name}"),
            Wish::Renew => "telling its members that the book has changed".to_owned(),
        })
    }
}

impl Groups<'_> {
    /// Whether [`Groups::adopt_leaves`] has run.
    pub(crate) fn has_decisions(self) -> Result<bool> {
        Ok(self.0.db.setting(DECISIONS)?.is_some())
    }

    /// Until 0.3.0, leaving as the only admin was how one asked to close a group.
    pub(crate) fn adopt_leaves(self) -> Result<()> {
        let mut all = BTreeMap::new();
        for kept in self.all()? {
            let (key, is_leaving) =
                (kept.key(), matches!(kept.tracker.standing(), Standing::Leaving | Standing::Left));
            if is_leaving && self.0.group(&key)?.is_some() && self.0.leaving(&key)? == Leaving::Closes {
                all.insert(key, Decisions { may_close: true, ..Decisions::default() });
            }
        }
        Ok(self.0.db.set_setting(DECISIONS, &all)?)
    }

    /// What the worker is asked about the posts that were refused before they could post again, if any still wait.
    pub(super) fn question_of_posts(self, kept: &Kept) -> Result<Option<String>> {
        let (posts, them) = match self.refused_posts(kept)?.len() {
            0 => return Ok(None),
            1 => ("1 post".to_owned(), "it"),
            count => (format!("{count} posts"), "them"),
        };
        Ok(Some(format!(
            "sending {posts} is held: you lost the right to post after writing {them}, and have it again. Later posts wait behind {them}"
        )))
    }

    fn refused_posts(self, kept: &Kept) -> Result<Vec<Row>> {
        if kept.refused_posts.is_empty() || kept.may_post() != Some(true) {
            return Ok(Vec::new());
        }
        let waiting = self.0.db.outbox().never_saved_for(&MailboxId(kept.key()))?;
        Ok(waiting.into_iter().filter(|row| kept.refused_posts.contains(row)).collect())
    }

    pub(super) fn decisions(self, key: &PublicKey) -> Result<Decisions> {
        Ok(self.all_decisions()?.remove(key).unwrap_or_default())
    }

    pub(super) fn put_decisions(self, key: &PublicKey, decisions: Decisions) -> Result<()> {
        let mut all = self.all_decisions()?;
        all.insert(*key, decisions);
        all.retain(|_, decisions| *decisions != Decisions::default());
        Ok(self.0.db.set_setting(DECISIONS, &all)?)
    }

    pub(super) fn all_decisions(self) -> Result<BTreeMap<PublicKey, Decisions>> {
        Ok(self.0.db.setting(DECISIONS)?.unwrap_or_default())
    }
}
