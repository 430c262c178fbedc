//! Letters that were on their way when their device signed the others out. A slow swarm may save one after the move,
//! as it would a thief's. So the move itself claims them, and no reader can know of the one without the other.

use rand::RngExt;
use swarmpost_base::{PublicKey, codec};
use swarmpost_envelope::Address;
use swarmpost_store::Record;
use swarmpost_wire::lock::{CLAIMS, Claim, Lock, Move};

use super::Locks;
use crate::Result;
use crate::letters::sent;
use crate::letters::take::short_hash;

/// How far back in each conversation a claimed letter is looked for.
const MESSAGES_MAX: u32 = 1024;

/// No node knows the device's number, so none can match a claim to a letter that it stores.
fn claim(record: &Record, key: &PublicKey) -> Option<Claim> {
    let letter = (record.id, sent::hash_of(record)?, record.device, record.sequence);
    short_hash(&key.0, &codec::encode(&letter)).first_chunk().copied()
}

fn claimant(lock: &Lock, record: &Record) -> Option<PublicKey> {
    let mut moves = lock.moves().filter(|one| !one.parts().1.is_empty());
    moves.find(|one| claim(record, &one.key).is_some_and(|it| one.parts().1.contains(&it))).map(|one| one.key)
}

impl Locks<'_> {
    /// A move with claims to the latest letters that no swarm has answered for. Random ones hide how many there are.
    pub(super) fn claim_unanswered(self, next: Move) -> Result<Move> {
        let (tx, mut rows) = (self.0, Vec::new());
        for mailbox in tx.outgoing().mailboxes()? {
            rows.extend(tx.db.outbox().rows_for(&mailbox)?.into_iter().filter(|row| tx.may_be_stored(*row)));
        }
        if rows.is_empty() {
            return Ok(next);
        }
        rows.sort();
        let mut claims: [Claim; CLAIMS] = tx.random(|random| random.random());
        for (place, row) in claims.iter_mut().zip(rows.into_iter().rev()) {
            *place = tx.intact(row)?.and_then(|record| claim(&record, &next.key)).unwrap_or(*place);
        }
        Ok(next.claiming(claims))
    }

    /// The key of the move that claims a letter, if its sender's lock is known to have one.
    pub(crate) fn claimant(self, record: &Record) -> Result<Option<PublicKey>> {
        Ok(self.of(&Address(record.from))?.and_then(|lock| claimant(&lock, record)))
    }

    /// Gives the letters that have come already the word of the moves that claim them.
    pub(super) fn hear_claims(self, person: &Address, lock: &Lock) -> Result<()> {
        let tx = self.0;
        if lock.moves().all(|one| one.parts().1.is_empty()) {
            return Ok(());
        }
        for (key, about) in tx.every_about()? {
            if key != person.0 && !(about.group.is_some() && tx.groups().may_have_posted(&key, person)?) {
                continue;
            }
            for listed in tx.db.messages().before(&key, None, None, MESSAGES_MAX)? {
                if listed.record.from == person.0 && listed.record.to.is_none() {
                    tx.staff().note_endorser(listed.row, &listed.record, claimant(lock, &listed.record))?;
                }
            }
        }
        Ok(())
    }
}
