# Blocks that a worker's devices share (K48)

**Problem.** A block held only where it was made, so a restored or second device showed that person's mail: 17 times of 20.
Sharing had been [withdrawn](account-state.md), because a device read a message before it heard that the block was lifted, and discarded it for good.
A block and the mail come from two swarms, so either can be late.

## Mail behind a stale block

| option | |
|---|---|
| Keep the heads unseen until a later list has come | It needs a table and a bound in bytes. Past the bound it must keep numbers and fetch again, so it is two mechanisms |
| Store the messages, and hide them until they expire | The same bound, and every query must know of hidden rows. Abuse stays on the disk |
| Announce a block by a notice in one's own mailbox | It would be in order with personal mail, but not with posts. It also expires, and is dropped |
| **Keep only the numbers, and read the mailbox again** | Chosen. A flood costs one name in `seen` for each head, as before |

The journal had rejected that last option, since it "costs the whole mailbox, and the mail may have expired or been dropped". It costs that only if mail really was passed over behind a block
that had been lifted. What is gone by then is told as expired or dropped, just as if this device had been offline. Strangers' [crowded-out text](../../bugs/K42-strangers-text-has-no-budget.md) had all of that already.

A sender's heads between two reads of the list are a **run**. When the list says that the block is lifted, a run comes back if no later read had confirmed the block,
or if it came after the time of the lifting. The second rule is for a device that lifted it offline, and for a list that was lost. A wrong clock can only bring more back.

Three corners needed rules of their own:
- **The worker lifts it on both devices,** since the phone shows nothing. A lifting therefore reads the list before writing it, and the swarm's fact decides.
- **`drop`** must not take mail that no device has. It reads the list first if anybody is blocked, and stops before any run that is still in doubt.
- **Numbers are reused after a loss.** The first version hid by number alone, which could have hidden new mail. It now needs the ID too.

## A block that is late

Reading the list before the mail would add a round trip to each catch-up. So both are asked for together, and the pages wait in memory for the list.
Only a worker who is known to have had another device waits. If the list's swarm is down, the wait ends after 2 s and the link's own time.
The guard sends the list after the newest mail, so on a slow link that worker's first messages can be a second later. That has not been measured.

A follower reads the list every 10 to 20 minutes, if it has a block or another device. It never does so because blocked mail came, or the sender could make it show itself at will.

## What is left

- A follower heeds a change up to 20 minutes late. A device that has not yet heard of any other shows one fetch's mail before it hears of the block.
- A device that heard of a block and its end together showed the mail from in between, until [K52](../../bugs/K52-blocks-changed-twice.md).

## What failed

The simulator judged each page by the reply that was just arriving, which for a page that has waited is the list's. One test of 156 failed on that. It now keeps each waiting page's own witness.

## Names that differed

Devices ended with different names for one group in 3 of 120 random stories, such as `Bea` and `Bea-4`. The list had both names, and the shortest should win. But a device chose only when one of them was news,
and not when it had written the longer one itself, or heard of the rename afterwards. It now chooses at each read of the list.

**Tests.** `account::` in the simulator's tests of groups, and `regressions/groups/*block*`.
