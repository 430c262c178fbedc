//! What was saved before a sign-out. It lacks the new key's word, as a thief's letters do, and no clock can tell them apart.
//!
//! So the device that stays **claims** what it sent, and a reader keeps each doubted notice until then. See `journal/decisions/groups/signing-out.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey};
use swarmpost_envelope::Address;

use super::{Groups, Notice};
use crate::Result;
use crate::letters::sent;
use crate::letters::take::short_hash;
use crate::table::{Kind, Table};

/// The last notices that each person's swarm has saved.
const SAVED: Table<(Address, Vec<Mark>)> = Table::new(Kind::SavedNotices);
/// By sender, oldest first.
const DOUBTED: Table<Vec<Letter>> = Table::new(Kind::DoubtedNotices);
/// The groups that only a doubted invitation has told of.
const DOUBTED_GROUPS: Table<()> = Table::new(Kind::DoubtedGroup);
/// For one person. The first are kept, since a thief's come later.
const NOTICES_MAX: usize = 64;
/// How far back each conversation's mail is claimed.
const MESSAGES_MAX: u32 = 1024;
const MARKS_IN_CLAIM: usize = 64;

/// A letter's ID and a hash of what it says, since a thief knows the IDs.
pub(super) type Mark = (MessageId, [u8; 16]);

/// A notice as it came.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Letter {
    pub id: MessageId,
    pub endorser: Option<PublicKey>,
    pub notice: Vec<u8>,
}

fn mark(id: MessageId, notice: &[u8]) -> Mark {
    (id, short_hash(&[0; 32], notice))
}

impl Groups<'_> {
    pub(super) fn note_saved(self, to: Address, id: MessageId, notice: &[u8]) -> Result<()> {
        let mut marks = SAVED.get(self.0, to.as_bytes())?.map(|(_, marks)| marks).unwrap_or_default();
        marks.push(mark(id, notice));
        marks.drain(..marks.len().saturating_sub(NOTICES_MAX));
        SAVED.put(self.0, to.as_bytes(), &(to, marks))
    }

    /// After a move, tells each person which of the letters that they have been sent came from this device.
    pub(crate) fn claim_saved(self) -> Result<()> {
        let (tx, me) = (self.0, self.0.identity().address());
        let mut all = BTreeMap::from_iter(SAVED.all(tx)?);
        for (key, _) in tx.every_about()?.into_iter().filter(|(key, it)| it.group.is_none() && *key != me.0) {
            for listed in tx.db.messages().before(&key, None, None, MESSAGES_MAX)? {
                let Some(hash) = sent::hash_of(&listed.record) else { continue };
                let id = listed.record.id;
                // What is still to be sent will be endorsed itself.
                if listed.record.to.is_some() && tx.may_be_stored(listed.row) {
                    all.entry(Address(key)).or_default().push((id, hash));
                }
            }
        }
        for (person, marks) in all {
            marks
                .chunks(MARKS_IN_CLAIM)
                .try_for_each(|some| self.notify(&PublicKey([0; 32]), person, Notice::Claim(some.into())))?;
        }
        self.repeat_invitations()
    }

    pub(super) fn keep_doubted(self, from: Address, letter: Letter) -> Result<()> {
        let mut kept = DOUBTED.get(self.0, from.as_bytes())?.unwrap_or_default();
        if kept.len() == NOTICES_MAX {
            tracing::warn!("passing over a notice from a device that was signed out");
        } else if kept.iter().all(|other| other.id != letter.id) {
            kept.push(letter);
        }
        DOUBTED.put(self.0, from.as_bytes(), &kept)
    }

    /// Gives each claimed letter the word of `endorser`. That counts once it is known to be the sender's key.
    ///
    /// The letters were saved before the claim, so they have been taken in.
    pub(super) fn hear_claim(self, from: Address, endorser: PublicKey, marks: &[Mark]) -> Result<()> {
        let tx = self.0;
        for &(id, hash) in marks {
            if let Some(row) = tx.find(&from.0, id, false)?
                && let Some(record) = tx.intact(row)?.filter(|record| sent::hash_of(record) == Some(hash))
            {
                tx.staff().note_endorser(row, &record, Some(endorser))?;
            }
        }
        let Some(mut kept) = DOUBTED.get(tx, from.as_bytes())? else { return Ok(()) };
        for letter in kept.iter_mut().filter(|letter| marks.contains(&mark(letter.id, &letter.notice))) {
            letter.endorser = Some(endorser);
        }
        DOUBTED.put(tx, from.as_bytes(), &kept)?;
        self.hear_doubted(from)
    }

    /// Acts on those of a person's notices that are no longer in doubt.
    pub(crate) fn hear_doubted(self, from: Address) -> Result<()> {
        let (tx, mut left) = (self.0, Vec::new());
        tx.safety_calls().note_lock(from)?;
        for letter in DOUBTED.get(tx, from.as_bytes())?.unwrap_or_default() {
            if tx.staff().is_endorsed(&from, letter.endorser)? {
                tx.unless_rejected(|| self.hear(&tx.identity().mailbox(), from, &letter.notice))?;
            } else {
                left.push(letter);
            }
        }
        if left.is_empty() {
            DOUBTED.remove(tx, from.as_bytes())
        } else {
            DOUBTED.put(tx, from.as_bytes(), &left)
        }
    }

    /// Whether a group's invitation may be a thief's, so that it is a request whoever sent it.
    pub(crate) fn is_invitation_doubted(self, key: &PublicKey) -> Result<bool> {
        Ok(DOUBTED_GROUPS.get(self.0, &key.0)?.is_some())
    }

    pub(super) fn set_invitation_doubted(self, key: &PublicKey, is_doubted: bool) -> Result<()> {
        if is_doubted {
            DOUBTED_GROUPS.put(self.0, &key.0, &())
        } else {
            DOUBTED_GROUPS.remove(self.0, &key.0)
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_base::{Random, WallTime, codec};
    use swarmpost_envelope::{Identity, Message};
    use swarmpost_map::testing::TestNetwork;

    use super::*;
    use crate::Store;
    use crate::groups::staff;

    #[test]
    fn the_published_vector_of_a_claim_holds() {
        let (me, invite) = (Identity::from_seed([1; 32]), TestNetwork::new(4, 1, 5, 1).invite);
        let store = Store::in_memory(me.clone(), &invite, &mut Random::seed_from_u64(1)).unwrap();
        let record = store
            .write(WallTime(1), |tx| tx.intact(tx.post(&me.address().0, Message::text("hello"), None)?));
        let hello = sent::hash_of(&record.unwrap().0.unwrap()).unwrap();
        let moved = codec::encode_versioned(2, &Notice::Staff(staff::Notice::Moved { group: None }));
        let claim = Notice::Claim(vec![(MessageId([6; 16]), hello), mark(MessageId([7; 16]), &moved)]);

        let hex = data_encoding::HEXLOWER.encode(&codec::encode_versioned(2, &claim));
        let page = include_str!("../../../../../docs/protocol/staff.md").replace("\n  ", "");
        assert!(page.contains(&format!("\nclaim:{hex}\n")), "{hex}");
    }
}
