//! Roll calls on their way to another of the worker's devices, or into a backup.

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;
use swarmpost_envelope::Address;

use super::heard::{Heard, Origin};
use super::released::Judged;
use super::sending::LAST_ANSWERED;
use super::{CALLS, Call, CallId, CallKey, Reply, SafetyCalls, UNKNOWN_GROUP, Void, WITHDRAWN};
use crate::Result;

/// So many fit a backup's frame, even with the longest notes from every device.
const HEARD_AT_ONCE: usize = 2;

/// New variants go at the end.
#[derive(Serialize, Deserialize)]
pub(crate) enum Shared {
    Call(Box<Call>),
    /// A board as 0.5.0 wrote it.
    Judged(CallId, Vec<Judged>),
    /// An answer to this caller that had yet to be saved. Sending it late or twice does no harm.
    Unsent(Address, Reply),
    Heard(CallId, Vec<Heard>),
    /// As `Unsent`, for a caller who was revoked.
    Withheld(Address, Reply),
}

impl Shared {
    /// Of a call that another device has deleted, only the worker's answer counts.
    pub(crate) fn without_deletion(self) -> Option<Self> {
        match self {
            Self::Call(call) if call.is_deleted => {
                let is_answered = call.answers.in_force().is_some();
                is_answered.then(|| Self::Call(Call { is_partial: false, ..*call }.into()))
            }
            other => Some(other),
        }
    }
}

impl SafetyCalls<'_> {
    /// The calls that the worker has answered.
    pub(crate) fn answered(self) -> Result<Vec<CallKey>> {
        Ok(self.all()?.iter().filter(|call| call.answers.in_force().is_some()).map(Call::key).collect())
    }

    /// A call, less any answer that has yet to be saved, which the other device would take for saved.
    pub(crate) fn share(self, key: CallKey) -> Result<Option<Shared>> {
        let Some(mut call) = self.get(key)? else { return Ok(None) };
        let unsent =
            self.unsent(&call)?.and_then(|unsent| Some(unsent.reply.word.given()?.without_details()));
        call.answers.0.retain(|given| Some(given.without_details()) != unsent);
        // Without its post, the other device could not tell that a version does not count.
        let sound = self.posts_but(&call, &[Void::Cancelled, Void::ShutOut])?;
        call.posts = if sound.is_empty() { call.posts } else { sound };
        Ok(Some(Shared::Call(call.into())))
    }

    /// What the worker has heard from one person.
    pub(crate) fn share_heard(self, id: CallId, person: Address) -> Result<[Shared; 1]> {
        Ok([Shared::Heard(id, vec![self.heard_from(id, person)?])])
    }

    /// Everybody who has called the worker, or replied to them.
    pub(crate) fn people(self) -> Result<Vec<Address>> {
        let mut all = Vec::new();
        for call in CALLS.all(self.0)? {
            let heard = self.heard(call.id)?.into_iter().filter(|heard| !heard.replies.is_empty());
            all.extend(heard.map(|heard| heard.person).chain([call.caller]));
        }
        Ok(all)
    }

    /// All that a backup keeps.
    pub(crate) fn share_all(self) -> Result<Vec<Shared>> {
        let (mut calls, mut all) = (CALLS.all(self.0)?, Vec::new());
        calls.sort_by_key(|call| call.number);
        let mut last_own = WallTime(0);
        for call in calls {
            let mut shared = self.share(call.key())?;
            if let Some(Shared::Call(own)) = &mut shared
                && self.was_started_here(call.id)?
            {
                // A restored device has only the times to tell which came last.
                last_own = last_own.max(own.called_at);
                own.called_at = last_own;
            }
            all.extend(shared);
            all.extend(self.unsent(&call)?.map(|unsent| match unsent.awaits_reinstatement() {
                true => Shared::Withheld(call.caller, unsent.reply),
                false => Shared::Unsent(call.caller, unsent.reply),
            }));
            let heard = self.heard(call.id)?;
            all.extend(heard.chunks(HEARD_AT_ONCE).map(|some| Shared::Heard(call.id, some.into())));
        }
        Ok(all)
    }

    /// It brings back nothing that this device has deleted.
    pub(crate) fn take(self, shared: Shared) -> Result<()> {
        match shared {
            Shared::Call(theirs) => match self.get(theirs.key())? {
                Some(mut own) => {
                    // This device has not deleted it, and has only heard of its answer.
                    if own.is_deleted && !own.is_partial && !theirs.is_deleted {
                        own.is_deleted = false;
                    }
                    if own.group == UNKNOWN_GROUP {
                        (own.group, own.called_at) = (theirs.group, theirs.called_at);
                    }
                    for (version, id) in theirs.posts {
                        if id != WITHDRAWN || !own.has_version(version) {
                            own.add_post((version, id));
                        }
                    }
                    let before = own.answers.clone();
                    theirs.answers.0.into_iter().for_each(|given| own.answers.add(given));
                    if own.answers != before {
                        self.0.set_setting(LAST_ANSWERED, &Vec::new())?;
                    }
                    self.put(&own)
                }
                None => {
                    let number = self.new_call(theirs.key(), theirs.group, theirs.called_at)?.number;
                    if theirs.answers.in_force().is_some() {
                        self.0.set_setting(LAST_ANSWERED, &Vec::new())?;
                    }
                    self.put(&Call { number, ..*theirs })
                }
            },
            Shared::Judged(id, all) => {
                let all = all.into_iter().map(|it| it.upgraded(Origin::Counted, Some(self.0.wall())));
                self.take(Shared::Heard(id, all.collect()))
            }
            Shared::Heard(id, all) => self.take_heard(id, all),
            Shared::Unsent(caller, reply) => self.take_unsent(caller, reply).map(drop),
            Shared::Withheld(caller, reply) => {
                self.take_unsent(caller, reply)?.map_or(Ok(()), |call| self.withhold(&call))
            }
        }
    }

    /// Returns its call, if it has been queued.
    fn take_unsent(self, caller: Address, Reply { call, word }: Reply) -> Result<Option<Call>> {
        let Some((mut call, given)) = self.get((caller, call))?.zip(word.given().cloned()) else {
            return Ok(None);
        };
        call.answers.add(given.clone());
        self.put(&call)?;
        if call.answers.in_force() != Some(&given) {
            return Ok(None);
        }
        self.queue_reply(&call, Some(given)).map(|()| Some(call))
    }
}
