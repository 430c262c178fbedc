//! What a tracker does while somebody who is out has the key of posts.

use super::{Chore, Context, Effect, Tracker, Upload};
use crate::Group;

impl Tracker {
    /// Has a member who has signed devices out, or enrolled, say so on the record. After a loss that would stand in the way
    /// of records which others have yet to put back, and posts wait for the admins anyway.
    pub(super) fn plan_note<R>(&mut self, cx: &mut Context<R>, group: &Group) {
        if !self.can_get_keys() || cx.hides_sign_out || self.upload.is_some() || !self.is_sound() {
            return;
        }
        let moved_to = group.own_unfollowed_move(cx.me, cx.keys).map(|(_, key)| key);
        cx.effects.extend(moved_to.and_then(|key| group.note_to_post(Some(key))).map(Effect::PostNote));
        if let Some(next) = group.with_sign_out(cx.me, cx.keys).or_else(|| group.with_book(cx.own_book?)) {
            self.attempt(cx.archive, group, next, &group.read_key(), Vec::new());
        }
    }

    /// Whether that note is on its way. An ordinary member who stays makes no other record.
    pub fn is_noting_sign_out(&self) -> bool {
        self.can_get_keys()
            && self.view.as_ref().is_some_and(|view| !view.is_admin)
            && self.upload.as_ref().is_some_and(Upload::is_attempt)
    }

    /// Lets a member post in spite of what holds them now. Anything later holds them again.
    pub fn waive_exposures<R>(&mut self, cx: &mut Context<R>) {
        if self.awaits_new_key()
            && let Some((group, view)) = self.group(cx.archive, cx.me).zip(self.view.as_mut())
        {
            *cx.waived = group.exposures(cx.me, cx.keys, cx.revoked, cx.posted);
            view.chore = Some(Chore::RekeyWaived);
        }
    }

    /// Has an admin make no record unasked until this one is next opened. It would take a sign-out note away, and leave
    /// the device in.
    pub fn put_off_new_key(&mut self) {
        if let Some(view) = self.view.as_mut().filter(|view| view.is_admin) {
            view.chore.take_if(|chore| *chore == Chore::Rekey);
        }
    }
}

/// What the exposures of `group` mean for the worker's posts. A waiver ends with what it was for.
pub(super) fn judge_exposure<R>(cx: &mut Context<R>, group: &Group) -> Option<Chore> {
    let exposures = group.exposures(cx.me, cx.keys, cx.revoked, cx.posted);
    cx.waived.retain(|waived| exposures.contains(waived) && !group.is_admin());
    (!exposures.is_empty()).then_some(if exposures == *cx.waived { Chore::RekeyWaived } else { Chore::Rekey })
}
