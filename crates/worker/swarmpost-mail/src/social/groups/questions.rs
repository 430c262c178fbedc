//! Changes that are held until the worker says whether they still want them, and how each is put in words.

use std::collections::BTreeMap;

use swarmpost_base::PublicKey;
use swarmpost_group::tracker::{Decisions, Standing};
use swarmpost_group::{Cause, Question, Wish};

use super::{Groups, Leaving};
use crate::social::InputError;
use crate::{Result, Tx};

/// The setting that holds them. Few groups have any.
const DECISIONS: &str = "decisions about groups";

impl Tx<'_> {
    /// Each of a group's held changes, with the reason. They hold names: escape them before showing them.
    pub fn questions(&self, key: &PublicKey) -> Result<Vec<String>> {
        self.groups().decisions(key)?.questions.iter().map(|question| self.question_text(question)).collect()
    }

    /// Queues a group's held changes again, knowing what has happened since. A held leave then closes the group.
    ///
    /// To make only some of them, ask for those anew, and cancel the rest.
    pub fn confirm_changes(&self, key: &PublicKey) -> Result<()> {
        let questions = self.groups().decisions(key)?.questions;
        if questions.iter().any(|question| question.cause == Cause::Forgotten) {
            return Err(InputError::RemovalForgotten.into());
        }
        self.cancel_changes(key)?;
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
            if let Wish::Rename(name) = &wish
                && self.rivals_for(name, key).is_ok_and(|(_, rivals)| !rivals.is_empty())
            {
                self.groups().want_name(key, name)?;
            }
            // A leave waits for this answer.
            let leaver = self.groups().get(key)?.filter(|kept| kept.tracker.standing == Standing::Leaving);
            self.queue_change(leaver.map_or_else(|| self.administered(key), Ok)?, wish)?;
        }
        if leaves.is_empty() { Ok(()) } else { self.close_group(key) }
    }

    /// Gives up a group's held changes. Posts that were held behind a removal then go, to that person too.
    pub fn cancel_changes(&self, key: &PublicKey) -> Result<()> {
        self.group(key)?.ok_or(InputError::NotAGroup)?;
        let mut kept = self.groups().get(key)?.ok_or(InputError::NothingHeld)?;
        match self.groups().step(&mut kept, |tracker, cx| tracker.take_questions(cx))?.is_empty() {
            true => Err(InputError::NothingHeld.into()),
            false => self.retry_refused(),
        }
    }

    pub(super) fn question_text(&self, question: &Question) -> Result<String> {
        let why = match (question.cause, &question.wish) {
            (Cause::Overtaken, Wish::Rename(_)) => "the group was renamed meanwhile".to_owned(),
            (Cause::Overtaken, _) => "their place in the group was changed meanwhile".to_owned(),
            (Cause::WouldClose, _) => {
                "you are its only admin, so that would close it for everyone".to_owned()
            }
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
            Wish::Rename(name) => format!("renaming it to {name}"),
        })
    }
}

impl Groups<'_> {
    /// Whether [`Groups::adopt_leaves`] has run.
    pub(crate) fn has_decisions(self) -> Result<bool> {
        Ok(self.0.db.setting::<BTreeMap<PublicKey, Decisions>>(DECISIONS)?.is_some())
    }

    /// Until 0.3.0, leaving as the only admin was how one asked to close a group.
    pub(crate) fn adopt_leaves(self) -> Result<()> {
        let mut all = BTreeMap::new();
        for kept in self.all()? {
            let (key, is_leaving) =
                (kept.key(), matches!(kept.tracker.standing, Standing::Leaving | Standing::Left));
            if is_leaving && self.0.group(&key)?.is_some() && self.0.leaving(&key)? == Leaving::Closes {
                all.insert(key, Decisions { may_close: true, ..Decisions::default() });
            }
        }
        Ok(self.0.db.set_setting(DECISIONS, &all)?)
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
