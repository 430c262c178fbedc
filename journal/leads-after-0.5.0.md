# Leads that are not traced

Each was seen once, or only read in the code, while the bugs of 0.5.0 were being fixed. The testers and readers were models.

## Seen once

- At a load average near 480, a new network did not settle in 90 s, and the status said that a loss must be accepted. Starved on purpose, it said so for 5 s.
- `groups/locked_out_after_redo` twice ended with "the post was not saved". It then passed 49 times, of which 16 were starved of CPU and 6 had a slow link, and on 60 seeds in the simulator. One guess was that a late second answer passes for a new loss, but the first ends the other request. The script now prints the reason.
- A position still passed in about a dozen rarer wrappings, after [N1891](bug-N1891-position-in-wrappings.md).

## Read in the code

- A race may shorten the retention without `--yes`. A stalled retirement may keep an evicted directory node's key signing.
- `retire` may count an unreachable node that is in no swarm as a replacement.
- `accept-loss directory` seats every directory node that answers, whatever the folder has evicted. Two reserves without deposits are then a majority.
