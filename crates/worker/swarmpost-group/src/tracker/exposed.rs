//! What a tracker does while somebody who is out has the key of posts.

use rand::CryptoRng;

use super::{Chore, Context, Tracker, Upload};
use crate::Group;

impl Tracker {
    /// Has a member who has signed devices out say so on the record. After a loss that would stand in the way
    /// of records which others have yet to put back, and posts wait for the admins anyway.
    pub(super) fn plan_sign_out_note<R>(&mut self, cx: &mut Context<R>, group: &Group) {
        if !self.can_get_keys() || cx.hides_sign_out || self.upload.is_some() || !self.is_sound() {
            return;
        }
        if let Some(next) = group.with_sign_out(cx.me, cx.keys) {
            self.attempt(cx.archive, group, next, &group.read_key(), Vec::new());
        }
    }

    /// Whether the worker must draw a key before they post, and may. After a loss they may not, for the same reason.
    pub fn draws_key(&self) -> bool {
        self.can_get_keys()
            && self.is_sound()
            && self.view.as_ref().is_some_and(|view| view.chore == Some(Chore::DrawKey))
    }

    pub(super) fn plan_key_note(&mut self, cx: &mut Context<impl CryptoRng>) {
        let Some(group) = self.group(cx.archive, cx.me) else { return self.doubt() };
        match group.with_new_key(cx.me, cx.random) {
            Some(next) => self.attempt(cx.archive, &group, next, &group.read_key(), Vec::new()),
            None => self.view.iter_mut().for_each(|view| view.chore = Some(Chore::Rekey)),
        }
    }

    /// Whether a sign-out note is on its way. An ordinary member who stays adds no other but a key note.
    pub fn is_noting_sign_out(&self) -> bool {
        self.can_get_keys()
            && !self.draws_key()
            && self.view.as_ref().is_some_and(|view| !view.is_admin)
            && self.upload.as_ref().is_some_and(Upload::is_attempt)
    }

    /// Lets a member post in spite of what holds them now. Anything later holds them again.
    pub fn waive_exposures<R>(&mut self, cx: &mut Context<R>) {
        let Some(group) = self.group(cx.archive, cx.me).filter(|_| self.awaits_new_key()) else { return };
        *cx.waived = group.exposures(cx.me, cx.keys, cx.revoked, cx.posted);
        if self.is_sound() && group.can_draw_key() {
            // Leavers can be shut out at once.
            *cx.waived = &*cx.waived - &group.leavers_exposures();
        }
        let chore = judge_exposure(cx, &group);
        self.view.iter_mut().for_each(|view| view.chore = chore);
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
    let open = &exposures - &*cx.waived;
    (!exposures.is_empty()).then(|| match open.is_empty() {
        true => Chore::RekeyWaived,
        false if group.can_draw_key() && open.is_subset(&group.leavers_exposures()) => Chore::DrawKey,
        false => Chore::Rekey,
    })
}
