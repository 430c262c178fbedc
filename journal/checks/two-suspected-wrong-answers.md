# Two suspected wrong answers, traced to the record's own harness

The tester of the record (a model) tried to reproduce both on `d829a456`. The records that first showed them were gone, so each result shows that the harness can raise the same alarm, and not that it did in that run.

**A `fetch` exited with 0, without two messages that had been saved 7 s before.** The harness dated a printed line when its reading thread reached it. On starved cores that was up to 10.3 s late.
With that dating the tester got the same alarm, and with exact dates both messages had already been printed by a follower on that device. The harness now empties every pipe of a device before it dates a fetch's end, and the checker's slack fell from 1.5 s to none.
None of 5,641 successful fetches then lacked mail, apart from a post that a declared loss had taken.

**A `fetch` exited with 1, saying that another was still printing.** The manual promises that answer when a second fetch has waited out its timeout. It came in none of 1,093 fetches on free cores, and in 16 of 45 on starved ones.
The checker now allows it only if another fetch ran on that device at the time, and the command waited for its whole timeout. A second reader checked that rule. The message still blames a pager when the machine is only slow.

## What else the record showed

Twenty runs, with about 55,000 commands under kills, pauses, cuts, losses and restores, showed no lost, doubled or reordered mail. They found N6300, N6301 and N6302.
The page, the courier's limits of 32 files and 60 days, and the hourly budget for retries were not checked. Three leads are left:

- After a whole restore and then an accepted loss, an admin's second device held a post for 90 s, though the admin had vouched on the first. It was seen once.
- A swarm that came back on four old disks and an empty one served one shard that had lost mail. That fits the stated exception for a shard's last second, and was not confirmed.
- By the code, a correction that is written under a timer disappears even if its first message had none, which leaves the reader with neither text.
