//! Replies from somebody who has signed a device out, or been revoked. Those that were saved before count, whenever they are fetched.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::Address;

use super::{CallId, Reply, SafetyCalls};
use crate::Result;
use crate::social::table::{Kind, Table};

/// By sender, oldest first, until their lock has given its dates.
const WAITING: Table<(Address, Vec<SavedReply>)> = Table::new(Kind::UndatedReplies);
/// For one person. The first are kept, since a thief's come later.
const WAITING_MAX: usize = 64;

/// A reply as it came.
#[derive(Serialize, Deserialize)]
pub(in crate::social) struct SavedReply {
    pub id: MessageId,
    pub saved_at: WallTime,
    pub endorser: Option<PublicKey>,
    pub is_new: bool,
    pub reply: Reply,
}

impl SafetyCalls<'_> {
    /// Takes a reply whose signature has been checked, or keeps it until it can be judged.
    pub(in crate::social) fn judge(self, from: Address, saved: SavedReply) -> Result<()> {
        let tx = self.0;
        if saved.reply.call != self.sealed(saved.reply.call.0) {
            return Ok(());
        } else if self.is_sound(&from, &saved)? {
            return self.hear(from, saved.reply, saved.is_new);
        } else if tx.staff().is_endorsed(&from, saved.endorser)? {
            self.hear_undated(from, saved.reply.clone(), saved.is_new)?;
        }
        let mut waiting = WAITING.get(tx, from.as_bytes())?.map(|(_, all)| all).unwrap_or_default();
        if waiting.len() < WAITING_MAX && waiting.iter().all(|other| other.id != saved.id) {
            waiting.push(saved);
        }
        WAITING.put(tx, from.as_bytes(), &(from, waiting))?;
        tx.staff().want_dates_of_writer(from)?;
        self.judge_again(from)
    }

    /// Hears that more is known of somebody's lock.
    pub(in crate::social) fn judge_again(self, from: Address) -> Result<()> {
        let (tx, mut left) = (self.0, Vec::new());
        let Some((_, waiting)) = WAITING.get(tx, from.as_bytes())? else { return Ok(()) };
        let is_final = !tx.locks().is_open(&from)? && tx.staff().is_dated(&from)?;
        for saved in waiting {
            if self.is_sound(&from, &saved)? {
                self.hear(from, saved.reply, saved.is_new)?;
            } else if !is_final {
                left.push(saved);
            } else if tx.staff().is_endorsed(&from, saved.endorser)? {
                self.hear_undated(from, saved.reply, saved.is_new)?;
            } else {
                self.hear_signed_out(from, saved.reply, saved.is_new)?;
            }
        }
        if left.is_empty() {
            WAITING.remove(tx, from.as_bytes())
        } else {
            WAITING.put(tx, from.as_bytes(), &(from, left))
        }
    }

    pub(super) fn has_unjudged(self, call: CallId) -> Result<bool> {
        Ok(WAITING.all(self.0)?.iter().flat_map(|(_, all)| all).any(|saved| saved.reply.call == call))
    }

    /// A lock that is being read may show a sign-out. A call for help does not wait for that, since its swarm may be down.
    fn is_sound(self, from: &Address, saved: &SavedReply) -> Result<bool> {
        let needs_help = saved.reply.given.as_ref().is_some_and(|given| given.needs_help);
        Ok((needs_help || !self.0.locks().is_open(from)?)
            && !self.0.staff().doubts_notice(from, saved.endorser, saved.saved_at)?)
    }
}
