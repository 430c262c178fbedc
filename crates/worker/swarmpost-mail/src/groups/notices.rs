//! Notices, and the queue that sends them apart from a person's mail.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::padding::padded_len;
use swarmpost_base::{MailboxId, MessageId, PublicKey, codec};
use swarmpost_envelope::{Address, Content, Destination, Postscript, Stamp};
use swarmpost_group::{Charter, MembershipId, PostedNote};
use swarmpost_wire::mail::{Era, Item, ItemKind, Op, Refusal};

use super::claims::Mark;
use super::{GroupEventKind, Groups, Task, TaskName};
use crate::Result;
use crate::features::safety_calls::Reply;
use crate::groups::staff;
use crate::social::Grant;

pub(super) const VERSION: u8 = 2;
/// What grants are filed under.
const GRANTS: PublicKey = PublicKey([1; 32]);

/// New variants go at the end.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Notice {
    Invite {
        charter: Charter,
        name: String,
        membership: MembershipId,
        answer: Option<Answer>,
    },
    Leave {
        group: PublicKey,
        membership: MembershipId,
    },
    /// To someone who is removed from a released group, and may know nothing of its record.
    Removed {
        group: PublicKey,
    },
    /// From one admin to another: the record lacks nothing that the sender knew before this era.
    Vouch {
        group: PublicKey,
        era: Era,
    },
    /// To an admin, from a member who has seen a loss that began no era after this one.
    AskToVouch {
        group: PublicKey,
        era: Era,
        token: MessageId,
    },
    /// The answer: the record lacks nothing that the sender knew when these requests had come.
    Vouched {
        group: PublicKey,
        tokens: Vec<MessageId>,
    },
    /// No group's affair, but it is sent in the same way.
    Staff(staff::Notice),
    /// These letters came from the device that has signed the others out.
    Claim(Vec<Mark>),
    /// To a device that waits to be linked.
    Grant(Box<Grant>),
    /// To whoever has called a roll call.
    SafetyReply(Reply),
    /// From 0.6.0, to a group whose record took no note.
    Note(PostedNote),
}

/// Which notices leave first.
#[derive(Clone, Copy)]
pub(super) enum Rank {
    /// Such as word of a sign-out, which must wait for no bulk work.
    Word,
    Invitation,
    /// One of a large group's, which may take hours.
    OneOfCrowd,
}

/// Where an inviter looks for an answer: an empty item, in a mailbox that only they can link to themselves.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Answer(pub MailboxId, pub MessageId);

/// The sealed column of `notices`.
#[derive(Serialize, Deserialize)]
pub(super) enum Outgoing {
    Notice(Address, MessageId, Box<Notice>),
    Answer(Answer),
    /// Queued by 0.6.0.
    Note(MessageId, PostedNote),
}

impl Outgoing {
    pub(super) fn invitation(&self) -> Option<(Address, MembershipId, Answer)> {
        let Self::Notice(to, _, notice) = self else { return None };
        let Notice::Invite { membership, answer, .. } = **notice else { return None };
        Some((*to, membership, answer?))
    }
}

impl Groups<'_> {
    pub(super) fn notify(self, key: &PublicKey, to: Address, notice: Notice) -> Result<()> {
        self.notify_as(Rank::Word, key, to, notice)
    }

    pub(super) fn notify_as(self, rank: Rank, key: &PublicKey, to: Address, notice: Notice) -> Result<()> {
        let id = self.0.random_id();
        if to == self.0.identity().address() {
            self.0.db.sent().expect_echo(&to.0, id)?;
        }
        self.add_notice(key, &Outgoing::Notice(to, id, notice.into()), rank)
    }

    pub(crate) fn send_grant(self, to: Address, grant: Grant) -> Result<()> {
        self.notify(&GRANTS, to, Notice::Grant(grant.into()))
    }

    /// Whether the keys for a new device have yet to be saved in its mailbox.
    pub fn has_unsent_grant(self) -> Result<bool> {
        Ok(self.0.db.groups().unsent_notices(Some(&GRANTS))? > 0)
    }

    /// The first `limit` notices that are to be sent.
    pub(super) fn notice_places(self, limit: usize) -> Result<Vec<i64>> {
        Ok(self.0.db.groups().notices_to_send(limit)?)
    }

    /// Whom a notice invites, if it is an invitation.
    pub(super) fn invitee(self, place: i64) -> Result<Option<Address>> {
        Ok(match self.0.db.groups().notice(place)? {
            Some((_, Outgoing::Notice(to, _, notice))) if matches!(*notice, Notice::Invite { .. }) => {
                Some(to)
            }
            _ => None,
        })
    }

    pub(super) fn notice_task(self, place: i64) -> Result<Option<Task>> {
        let mut is_repeatable = true;
        let (mailbox, item) = match self.0.db.groups().notice(place)? {
            Some((_, Outgoing::Notice(to, id, notice))) => {
                // The worker may be back by then. Their tracker repeats a leave for as long as it is meant.
                // Nobody waits for a grant by then.
                is_repeatable = !matches!(*notice, Notice::Leave { .. } | Notice::Grant(_));
                (to.mailbox(), self.seal_notice(Destination::Person(to), id, &notice)?)
            }
            Some((_, Outgoing::Answer(Answer(mailbox, id)))) => {
                (mailbox, Item { id, kind: ItemKind::Head { parts: 0 }, body: vec![0; padded_len(0)].into() })
            }
            // The tracker puts it on the record instead.
            Some((key, Outgoing::Note(..))) => {
                self.0.db.groups().remove_notice(place)?;
                return self.update(&key, |kept| kept.tracker.doubt()).map(|()| None);
            }
            None => return Ok(None),
        };
        Ok(Some(Task {
            is_repeatable,
            ..Task::new(TaskName::Notice(place), mailbox, Op::Send(vec![item]), None)
        }))
    }

    fn seal_notice(self, to: Destination, id: MessageId, notice: &Notice) -> Result<Item> {
        let content = Content::Group(codec::encode_versioned(VERSION, notice).into());
        let has_checked_address = self.0.is_written_with_check(&self.0.identity().address())?;
        let stamp = Stamp { has_checked_address, ..Stamp::default() };
        // A reply counts only under a key that the lock has. Other notices wait for a claim.
        let is_moving = matches!(notice, Notice::SafetyReply(_)) && self.0.is_signing_out()?;
        let postscript = Postscript { is_moving, ..Postscript::default() };
        Ok(swarmpost_envelope::seal_letter(&self.0.keys()?, &to, postscript, id, stamp, &content)?)
    }

    pub(crate) fn seal_safety_reply(self, to: Address, id: MessageId, reply: Reply) -> Result<Item> {
        self.seal_notice(Destination::Person(to), id, &Notice::SafetyReply(reply))
    }

    pub(crate) fn note_saved_safety_reply(self, to: Address, id: MessageId, reply: Reply) -> Result<()> {
        self.note_saved(to, id, &codec::encode_versioned(VERSION, &Notice::SafetyReply(reply)))
    }

    pub(super) fn notice_answered(self, place: i64, refusal: Option<&Refusal>) -> Result<()> {
        let (groups, is_saved) = (self.0.db.groups(), refusal.is_none());
        let notice = groups.notice::<Outgoing>(place)?;
        if is_saved && let Some((key, Outgoing::Notice(to, id, notice))) = &notice {
            self.0.db.sent().saved(&to.0, *id)?;
            if let Notice::Invite { answer: Some(_), .. } = **notice {
                self.check_newcomer(key, *to)?;
            }
            // An invitation is sent again instead, and only if it has no answer.
            if !matches!(
                **notice,
                Notice::Invite { answer: Some(_), .. }
                    | Notice::Staff(_)
                    | Notice::Claim(_)
                    | Notice::Grant(_)
            ) {
                self.note_saved(*to, *id, &codec::encode_versioned(VERSION, notice))?;
            }
        }
        Ok(match notice {
            Some(_) if let Some(refusal) = refusal => groups.refuse_notice(place, refusal),
            Some((_, outgoing)) if outgoing.invitation().is_some() => {
                groups.notice_sent(place, self.0.wall())
            }
            _ => groups.remove_notice(place),
        }?)
    }

    /// Nobody is left there to tell. They may be reinstated, so an invitation goes again as unanswered ones do. That takes
    /// a week, so its admin is told.
    pub(super) fn notice_met_revocation(self, place: i64) -> Result<()> {
        let (tx, groups) = (self.0, self.0.db.groups());
        let invitee = self.invitee(place)?.filter(|to| *to != tx.identity().address());
        let Some((person, (key, _))) = invitee.zip(groups.notice::<Outgoing>(place)?) else {
            return Ok(groups.remove_notice(place)?);
        };
        groups.notice_sent(place, tx.wall())?;
        let is_own_ruling = tx.staff().is_registrar()? && tx.colleague(&person)?.is_some();
        if is_own_ruling || !self.with_any(&BTreeSet::from([person]))?.contains(&key) {
            return Ok(());
        }
        let name = tx.name_or_address(&person)?;
        let why = format!(
            "{name} is revoked, and got no invitation. Remove them, or add them again once they are reinstated"
        );
        self.log(&key, GroupEventKind::Rejected, Some(why))
    }

    pub(super) fn add_notice(self, key: &PublicKey, outgoing: &Outgoing, rank: Rank) -> Result<()> {
        self.0.changes.borrow_mut().groups = true;
        Ok(self.0.db.groups().add_notice(key, outgoing, rank as u8)?)
    }
}
