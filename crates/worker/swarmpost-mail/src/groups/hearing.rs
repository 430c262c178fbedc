//! A notice that has come: whether its device is to be believed, and whose affair it is.

use swarmpost_base::{MailboxId, MessageId, WallTime, codec};
use swarmpost_envelope::{Address, Opened};

use super::Groups;
use super::claims::Letter;
use super::notices::{Notice, VERSION};
use crate::Result;
use crate::social::Membership;

impl Groups<'_> {
    /// [`Groups::hear`], unless the letter may be from a device that has been signed out. Then it waits to be claimed.
    pub(crate) fn hear_letter(
        self,
        mailbox: &MailboxId,
        id: MessageId,
        saved_at: Option<WallTime>,
        letter: &Opened,
        notice: &[u8],
    ) -> Result<()> {
        let (from, endorser) = (letter.from, letter.endorser);
        let decoded = codec::decode_versioned(VERSION, notice);
        if let Ok(Notice::Leave { group, .. }) = &decoded {
            self.check_leave_notice(group, from)?;
        }
        let is_endorsed = self.0.staff().is_endorsed(&from, endorser)?;
        match decoded {
            // A posted note only holds posts, so it counts whoever wrote it, as when it is first read.
            _ if *mailbox != self.0.identity().mailbox() => return self.hear(mailbox, from, notice),
            Ok(Notice::Claim(marks)) => {
                return endorser.map_or(Ok(()), |key| self.hear_claim(from, key, &marks));
            }
            // These rest on an invite's code, on the swarm's lock, or on a registrar, whom no sign-out limits.
            Ok(Notice::Staff(_)) => return self.hear(mailbox, from, notice),
            Ok(Notice::SafetyReply(reply)) => {
                let (saved_at, is_new) =
                    (saved_at.unwrap_or(self.0.wall()), self.0.first_sight(mailbox, id)?);
                for key in [endorser].into_iter().chain(letter.former_endorser.map(Some)) {
                    self.0.safety_calls().hear(from, reply.clone(), saved_at, key, is_new)?;
                }
                if is_endorsed {
                    return Ok(());
                }
            }
            _ if is_endorsed => return self.hear(mailbox, from, notice),
            // No claim may come, if it was the lost device that sent it.
            Ok(Notice::Invite { charter, name, membership, .. }) => {
                self.hear_invite(from, charter, &name, membership, None, true)?;
            }
            _ => {}
        }
        self.keep_doubted(from, Letter { id, endorser, notice: notice.into() })
    }

    /// Acts on a notice. Hearing one twice does no harm, and one that is malformed or out of place is ignored.
    pub(crate) fn hear(self, mailbox: &MailboxId, from: Address, notice: &[u8]) -> Result<()> {
        match codec::decode_versioned(VERSION, notice) {
            Ok(Notice::Note(note)) => self.hear_posted_note(mailbox, from, note),
            Ok(_) if *mailbox != self.0.identity().mailbox() => Ok(()),
            Ok(Notice::Invite { charter, name, membership, answer }) => {
                self.hear_invite(from, charter, &name, membership, answer, false)
            }
            Ok(Notice::Leave { group, membership }) => self.hear_leave(from, &group, membership),
            Ok(Notice::Removed { group }) => self.hear_out(from, &group, Membership::Removed),
            Ok(Notice::Vouch { group, era }) => self.hear_word(from, &group, era),
            Ok(Notice::AskToVouch { group, era, token }) => self.hear_ask(from, group, era, token),
            Ok(Notice::Vouched { group, tokens }) => self.hear_answer(from, &group, &tokens),
            Ok(Notice::Staff(notice)) => self.0.staff().hear(from, notice),
            Ok(Notice::Claim(_)) => Ok(()),
            Ok(Notice::Grant(grant)) => self.0.devices().hear_grant(from, &grant),
            Ok(Notice::SafetyReply(reply)) => self.0.safety_calls().hear_claimed(from, reply),
            Err(_) => self.hear_released(mailbox, from, notice),
        }
    }
}
