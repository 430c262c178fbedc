# N6380: a member whose disk hung or was full handed its shards over two at a time

Status: fixed, and never released

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** With 960 shards, one member's fsyncs hung. It handed over about ten shards, and sends to the rest ended unknown though four members were sound.

**Cause.** The new [slots](../decisions/storage/slots.md). The old leader kept each one until it had seen its heir's first entry committed, which its own disk never took. So each slot was held for 10 s.

**Fix.** A member whose disk is slow or full gives the slot back as soon as it hears the new leader. That also ends N6384, the same fault with a full disk. In the two cases all 300 sends were then saved, and none of 80 batches failed.

**Test.** `many_shards::a_member_whose_disk_hangs_hands_over_…` and `so_does_one_whose_disk_is_full`. They were written with the fix, and not run without it.
