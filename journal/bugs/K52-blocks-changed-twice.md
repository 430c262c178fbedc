# K52: a second device misjudged mail after a block was made and lifted twice

Status: fixed

**Found by** [the check of enrolment](../checks/staff-check.md) (a model).

**How it showed.** After block, unblock, block and unblock on one device, another hid the mail from between the blocks, and showed that from the second.

**Cause.** The list held only the last decision, so each device judged a message by the moment at which it happened to fetch it. The same made a restored device hide mail from before a block,
and one that heard of a block and its end together show all.

| Option | |
|---|---|
| Share each decision's time, and compare the sender's stamp | The blocked sender chooses the stamp |
| Compare it with the swarm's time of saving | Two clocks, and a shard's is coarse. An error hides wanted mail |
| Share the IDs of what was passed over | Exact, but a flood has no bound |
| **Share where the deciding device's cursors stood** | Chosen. No clock decides, and nothing is written because mail came |

**Fix.** A decision adds its place to one fact for the worker's mailbox, and one for each group that has the person. Any device judges a head by its number. One that had passed over mail from before a block reads again.
Numbers are used again after a loss. So a place counts only under the same loss mark, and a past block hides nothing stamped later than the last message that it did pass over.

**Cost.** A slot of 128 bytes or more in the list for each of those facts, and one more look-up for each head, not timed.

**Left.** A decision takes effect where its device had fetched to, as it always has with one device: waiting mail falls under the new decision. The last 16 decisions about a person are kept.

**Test.** `account::every_device_judges_mail_alike_…` in the simulator's tests of groups: all 16 ways in which a phone can sync between the four decisions, and a restored device. It failed before the fix.
The guards against a loss, and mail shown ahead of a backlog, have no test of their own.
