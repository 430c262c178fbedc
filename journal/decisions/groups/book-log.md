# A log of the book's changes

## Problem

In [the whole fleet's storm](../testing/where-the-time-goes.md) each reader took 74 kB from the swarm of `all-staff` and 52 kB from the book's. The read guards' packets are the floor, so every byte of a waking counts.
Much of that excess [was the lab's](../testing/mimes.md#the-cause). This entry accounts for the rest.

## Every byte of a waking

These are means over 100 mimes, with the mail and the groups of `storm-staff`, a book of 60,000, and 41 who joined and 41 who left. A temporary patch printed each reply.
Its lines were partly garbled, so the sums were scaled up by the 7% that were lost. The book's figure before is [an earlier one](../relays/staff-storm.md).

| kB, sealed | onions | before | now | what it must say |
|---|---|---|---|---|
| own texts; their files | 1; 0.6 | 5.1; 35 | the same | 4.1; 35 |
| five teams, with their records | 5.5 | 4.3 | the same | 2.6 |
| the worker's list | 1 | 0.4 | the same | 0.1 |
| `all-staff`: 20 posts | 1 | 14 | the same | 13 |
| `all-staff`: its record | 1 | 12 | the same | 1.7: the record, 16 keys of the tree and three old keys |
| the book | 1 | **25** | **8** | 4.8: 41 rows of 105 bytes and 41 rulings |
| all | 11 | 96 | 79 | 61 |

The record of `all-staff` has 3.2 kB of steps, which name all 82 people; 2.7 kB of the tree's top; 2.5 kB for 32 posters; 1.7 kB of shelves' hashes; and 0.8 kB of the reader's own block and the record itself. The rest is padding to 2 KiB.
The book's changes were 82 whole slots of about two rows each, 1.9 kB of hashes, and 41 slots of the open shelf.

## Options

| option | worth | verdict |
|---|---|---|
| Read the book later in a crowd | 25 kB | No. Its rows carry revocations and sign-outs, which a `sync` must know before it prints |
| Keep a log, and let readers' slots go stale | 17 kB, and a rewrite of 10 MB on each device | No. The first import that outgrows the log would have everybody fetch months of slots on one morning |
| Put the log in the shelf of ancestors | the same | No. Outsiders must read that shelf before they post |
| **Keep a log from which readers make the slots** | 17 kB | Built. Sealing is deterministic, so they get the registrar's own bytes |
| Let readers make the shelves' hashes too | 2 kB | Not built |
| Name nobody in the steps of `all-staff` | 2.6 kB | No. Merges after a loss, the check of authors and the registrar's leavers all go by those names |
| Seal the posters once, and not for each record | 1 kB | Not built. Their keys change with each leaver anyway, and it needs a new version of the record |
| Ask only for one's own path through the tree's top | 2.4 kB | Not built. It needs a request for single slots |
| Bring posts with the new key's record | an onion and a round trip | No, [as before](cheap-waking.md#what-was-not-met-a-new-key) |
| Less padding | about 4 kB | No. It hides sizes from a guard |

Nothing trusts the log. What a reader makes of it must have the hashes that the registrar signed, and then goes the same way as fetched slots. Anything else has it fetch the slots, and the book stays in doubt meanwhile, so posts wait as they did.

**A leak that the first design had.** Notes outlast the slots that they wrote. A newcomer, who can open every epoch, could have read a colleague's earlier office from one. So each note is also sealed for a link, which is hashed forward with every note.

## The gain alone

| one run each, with 100 mimes and 4 whole workers | before | after |
|---|---|---|
| a mime's link: kB down; packets down; packets up | 108.6; 95; 38 | 91.7; 84; 33 |
| a whole worker's, with other mail | 88.5; 83; 32 | 71.9; 70; 29 |
| the book's answer after 5,000 earlier leavers among 20,000 (`tests/logs.rs`), kB | 23 or more | 7.9 |

The mimes' timers also changed between the two runs, and the whole workers' did not. No time was measured, since the cores were shared.
The open shelf's slots grow by 32 bytes with each leaver, which [would have added 20 kB a day](../relays/staff-storm.md#the-hot-swarms) after a year. Staff no longer fetch them.

## What it costs

- A new device fetches the log for nothing: a sixteenth of the book, and 256 KiB at most. At this turnover that holds about six weeks.
- After an import of 256 rows or more, a longer absence, or the upgrade, the book takes a second request, and the notes come twice.
- Couriers and registrars get the notes beside the slots, which is a fifth more.
- The web app's first load is 5.7 kB larger.
- One change in a book of 2,000 writes 505 bytes in all. A reader still fetches under 400.
