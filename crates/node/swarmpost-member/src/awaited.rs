//! After a loss, a member may yet return with a group's posts. Their keys are in the record's history, so admins must keep that.

use swarmpost_wire::{held::Held, record::HISTORY};

/// Every newcomer fetches the history, and a full record could remove nobody.
const HISTORY_BYTES_MAX: usize = 1 << 20;

/// The number of the oldest record whose lost posts may still come. If there is none, it is that of `held`.
pub fn oldest_awaited_record(held: &Held, may_be_handed_over: bool) -> u32 {
    let (mut oldest, mut bytes) = (held.id().number, 0);
    if may_be_handed_over {
        for ancestor in held.slots().on(HISTORY).rev().filter(|slot| slot.index < held.id().number) {
            bytes += ancestor.bytes();
            if bytes > HISTORY_BYTES_MAX {
                break;
            }
            oldest = ancestor.index;
        }
    }
    oldest
}

#[cfg(test)]
mod tests {
    use swarmpost_base::{MailboxId, SigningKey};
    use swarmpost_wire::record::{Record, SignedRecord, Slot};

    use super::*;

    /// A record whose every ancestor takes about a kilobyte.
    fn record(number: u32) -> Held {
        let key = SigningKey::from_seed([1; 32]);
        let (sums, body, extras) = Default::default();
        let record = Record { number, reader: key.public(), poster: None, sums, body, extras };
        let step = |index| Slot { shelf: HISTORY, index, written: index + 1, data: vec![0; 1000].into() };
        Held::default()
            .followed_by(SignedRecord::new(&MailboxId(key.public()), record, &key), (0..number).map(step))
    }

    #[test]
    fn only_a_loss_has_a_history_kept_and_never_enough_to_fill_a_record() {
        assert_eq!(oldest_awaited_record(&record(500), false), 500);
        assert_eq!(oldest_awaited_record(&record(500), true), 0);
        assert!((3900..4000).contains(&oldest_awaited_record(&record(5000), true)));
    }
}
