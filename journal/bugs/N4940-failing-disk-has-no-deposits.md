# N4940: after a swarm's loss, failing directory disks let a signed-out device back in

Status: fixed

**Found** by searching the nodes' code for [N4700's mistake](N4700-failing-disk-forgets-its-witness.md), a failed read that is taken for an empty file. The simulator then showed it.

**How it showed.** A person signed a device out, and their swarm was lost with its mirrors. The directory nodes' disks failed for 10 s, just as the new swarm asked for its [deposits](../../docs/protocol/deposits.md). The mailbox then opened to the signed-out key.

**Cause.** A directory node took an I/O error for a damaged file, and answered that it had no deposits. The leader had then heard every signer, and called the locks settled. By reading, it would have asked again within an hour.
A disk that failed for only that read could also have had its file replaced by one with just the newest deposits.

**Fix.** A file counts as damaged only if it fails again after the disk has written another, as in the log. Otherwise the node gives no answer, and the shard waits for it as for any signer that is away.

Two of the hand-over's files had the same fault, and were mended by reading, with no test. A failed read of the list of waiting posts had all of a log's mail offered again. And a failed write of a receipt left an empty one, so the log was not offered after a second loss.

**Cost.** After a loss, a directory node whose disk keeps failing holds readers up until it is declared lost.

**Tests.** The simulator's `losses::a_sign_out_outlives_its_swarm_though_its_keepers_disks_fail_…` fails without the fix. `deposits_in_a_bad_sector_…` guards against waiting for ever, and passed before too.
