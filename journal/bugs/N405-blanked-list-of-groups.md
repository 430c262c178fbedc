# A list of groups that had lost a record was never mended

Status: fixed

**Found by** a tester (a model), of whose report one line survived. It was reproduced from that: `accept-loss` gives up a log entry that no copy can read,
and the entry is an early record of a worker's list. A device that is then restored from the phrase cannot read the list, and its `sync` never succeeds.

**Cause.** The later records are applied over the gap, so the swarm lacks shelves of the list. A device that held the list took no notice of that. One that
did not threw the answer away, and offered a first record, which the swarm refused as stale, again and again.

**Fix.** A device that hears of lacking shelves fetches what is left, takes what it can from that, and writes a record that empties the lacking ones. Every
device then writes back what it knows, as it always does. Filling the shelves in, as groups do, would have needed a device with that very record.
A device that knows of no group leaves the list alone. What only the lost shelves held, and no device knows, is K14.

**Test.** `losses::a_list_of_groups_is_mended_of_which_a_loss_blanked_an_early_record` in the simulator's tests of groups, seen to fail without the fix.
On real processes: `known/blanked_list_of_groups`.
