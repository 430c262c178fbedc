//! What a tracker does when the swarm's record lacks steps that were once in force. [`crate::Lost`] has the rules.

use rand::CryptoRng;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::Shelves;

use super::{Archive, Context, Effect, Tracker, Trouble};
use crate::{Cause, EventKind, Group, Lost, Question};

impl Tracker {
    /// Keeps what the record that is held has, and `group` lacks. Returns whether any step is yet to be merged.
    pub(super) fn gather_lost(&mut self, cx: &mut Context<impl CryptoRng>, group: &Group) -> bool {
        let (old, me) = (self.group(cx.archive, cx.me), cx.me.address());
        let Archive { held, lost, parting, intents, .. } = cx.archive;
        if *lost == Lost::default() && !self.readmitted.is_empty() {
            // Release 0.4.0 kept only the names, and a repair may have lost the archive.
            lost.add_ending(held.id().number, EventKind::Removed, self.readmitted.clone());
        }
        let forked_after = old.and_then(|old| lost.gather(&old, group));
        if parting.is_some() && group.is_admin() && self.entry.left.contains(&group.membership) {
            lost.add_ending(forked_after.unwrap_or(held.id().number), EventKind::Left, vec![me]);
        }
        if let Some(after) = forked_after {
            self.shown_through = self.shown_through.min(Some(after));
            // None of them was made knowing of the records that took the lost ones' place.
            intents.iter_mut().for_each(|intent| intent.made_at = intent.made_at.min(after));
            cx.effects.push(Effect::Forked);
        }
        if forked_after.is_some() || !self.readmitted.is_empty() {
            self.readmitted = lost.readmitted(group);
        }
        let is_merged = lost.is_in(group);
        // The steps may make this member an admin. Once the admins have vouched, only a removal is worth keeping.
        let is_over = is_merged || !group.is_admin() && self.is_sound() && lost.readmitted(group).is_empty();
        if is_over && intents.is_empty() {
            *lost = Lost::default();
        }
        !is_merged
    }

    /// Has an admin make the record that lists the lost steps, if any is missing. Returns whether it has.
    pub(super) fn plan_merge(&mut self, cx: &mut Context<impl CryptoRng>, group: &Group) -> bool {
        let lost = cx.archive.lost.clone();
        group.is_admin() && !lost.is_in(group) && self.upload_merge(cx, &lost, group, None).is_some()
    }

    /// Keeps to the record that is held, since a former admin may have made the swarm's, which lacks the shelves `lacking`.
    /// An admin of both merges them.
    pub(super) fn resist(&mut self, cx: &mut Context<impl CryptoRng>, fork: Option<Group>, lacking: Shelves) {
        (self.trouble, self.upload) = (Some(Trouble::FormerAdmin), None);
        let own = self.group(cx.archive, cx.me).filter(|own| own.admin_secret.is_some());
        let Some((own, fork)) = own.zip(fork.filter(Group::is_admin)) else { return };
        let mut lost = cx.archive.lost.clone();
        lost.gather(&own, &fork);
        if fork.held.lacking().0 & fork.shelves().0 & !lacking.0 != 0 {
            self.fetch.whole = Some(fork.shelves());
        } else if self.upload_merge(cx, &lost, &fork, Some(&own)).is_none() {
            return;
        }
        self.doubt();
    }

    /// Takes the swarm's record as it stands, though a former admin may have made it.
    pub fn accept_fork(&mut self, archive: &mut Archive) {
        if self.trouble == Some(Trouble::FormerAdmin) && self.upload.is_none() {
            (archive.held, self.trouble) = (Held::default(), None);
            self.fetch.whole = self.view.as_ref().map(|view| view.known.shelves);
            self.doubt();
        }
    }

    fn upload_merge(
        &mut self,
        cx: &mut Context<impl CryptoRng>,
        lost: &Lost,
        group: &Group,
        trusted: Option<&Group>,
    ) -> Option<()> {
        let mut merge = lost.merge(group, trusted, cx.me.address())?;
        for wish in std::mem::take(&mut merge.doubtful) {
            if cx.decisions.questions.iter().all(|question| question.wish != wish) {
                cx.hold(Question { wish, made_at: group.held.id().number, cause: Cause::Overtaken });
            }
        }
        let (next, reader) = group.merged(cx.me, merge, trusted, self.oldest, cx.random)?;
        self.attempt(cx.archive, group, next, &reader, Vec::new());
        Some(())
    }
}
