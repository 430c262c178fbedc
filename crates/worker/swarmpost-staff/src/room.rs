//! How large a book can grow. It is one record, and a revocation that does not fit in it reaches no colleague.

use std::collections::BTreeMap;

use swarmpost_base::codec;
use swarmpost_wire::record::{RECORD_BYTES_MAX, SLOT_OVERHEAD_BYTES};

use crate::slot::PADDING_BYTES;
use crate::{Entry, Registry};

/// The rest of a record is for the log, sign-outs and replaced addresses.
pub const ROWS_BYTES_MAX: usize = RECORD_BYTES_MAX - 768 * 1024;

const ADDRESS_BYTES: usize = 32;
/// An address, a time, and no moves.
const HOLDER_BYTES: usize = ADDRESS_BYTES + 8;
const SERIAL_BYTES: usize = 5;
const MARK_BYTES: usize = 4;
/// An epoch, a seal's tag, and the lengths of its lists.
const SLOT_BYTES: usize = 3 + 16 + 4;

/// What `rows`, each with its number of teams, take once all have enrolled and have then been revoked.
pub fn bytes_at_most<'a>(registry: &Registry, rows: impl Iterator<Item = (&'a Entry, usize)>) -> usize {
    let (mut slots, mut addresses) = (BTreeMap::<_, usize>::new(), 0);
    for (entry, teams) in rows {
        let may_enrol = entry.holder.is_none() && !entry.ruling.is_revoked;
        let to_come =
            usize::from(may_enrol) * HOLDER_BYTES + usize::from(entry.ruling.serial == 0) * SERIAL_BYTES;
        *slots.entry(registry.place(&entry.id)).or_default() +=
            codec::encoded_len(entry) + to_come + 1 + teams * MARK_BYTES;
        addresses += entry.addresses().count() + usize::from(may_enrol);
    }
    let sealed = |bytes: usize| bytes.next_multiple_of(PADDING_BYTES) + SLOT_BYTES + SLOT_OVERHEAD_BYTES;
    slots.into_values().map(sealed).sum::<usize>() + addresses * ADDRESS_BYTES
}
