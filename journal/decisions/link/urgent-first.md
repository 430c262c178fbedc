# Urgent mail first, without telling the swarm

Slices have since given way to [branches](branches.md). The marks are as described here.

## Problem
An urgent message waited its turn in the backlog. In `homecoming-urgent`, one in the worker's own mailbox took 14 / 23 s on `geo`, 27 / 39 on `edge` and 58 / 76 on the cell.
Nothing stored may show a swarm which mail is urgent, a fetch must not single it out, and strangers must not jump the queue.

Figures are median / p99 in seconds from `swarmpost-lab rehearse`, with four seeds of 25 workers and the scenario's faults. Such a p99 is the second worst worker, and moves by a third by chance.

## Finding it
| option | verdict |
|---|---|
| A clear flag, also set on decoys | Stored, and open to strangers |
| Eight more clear bytes in a head | A new envelope, which released readers would hold unopened |
| The leader's tag, chosen in part by the sender | It weakens the proof that a cursor is of this history |
| **The last six bytes of the ID** | Chosen. No stored byte and no format changes. Three bytes are any, and three their keyed hash |

A key for each pair comes from X25519, so none is handed out. The price is a hash for each mark and person, hence the limit of 1,024 people. A colleague who is only in the staff book cannot be tried.

## Fetching it
| option | verdict |
|---|---|
| Fetch the item | Singles it out |
| Fetch its block, and decoy blocks | Narrows it to an eighth, and a group's readers would intersect their blocks |
| The XOR of random sets from two members | Not built. It needs cover queries in every group, which is about 40 kB up on a link of 5 kB/s, and replies of one size for heads of any |
| **Ask for every slice, and tell only the guard the order** | Chosen. The member gets the same requests, and hands all to the guard at once |

| slices, with the other changes on | each urgent text, `geo` | `edge` | kB down, `geo` |
|---|---|---|---|
| none | 13.8 / 23.4 | 27.2 / 39.3 | 1,102 |
| 48 KiB | 5.9 / 9.2 | 9.7 / 23.8 | 1,162 |
| 32 KiB | 5.3 / 8.1 | 9.5 / 14.0 | 1,176 |
| 20 KiB | 4.7 / 7.4 | 8.3 / 11.8 | 1,195 |

Slices of 32 KiB alone gave 9.3 / 22.5 on `edge`, and took the live wait's p99 from 21 to 5.6, since a group's long backlog left its subscription.
With eight groups or more, the run behind the newest shrinks to 3 KiB: 6.0 to 5.3 s on `geo`.

Those 5 to 8% of bytes broke the simulator's limits, so three things went. Slices are filled up to a frame's edge, have no short opening frames, and leave out the marks that the reader has.
In the simulator's 25 groups on a satellite, the last took the text from 1.100 times its bytes' time to 1.078. A slice is a second of the link, which halves the requests on `geo`. A worker who knows nobody asks for no marks.

## Wrong guesses
- **"The member sees nothing."** The first trial in `curious` named the right slice 32 times in 40. A priority also ordered the way up, so the urgent slice was asked for first. Backlog onions now leave in the same class, and it is 40 in 80. That trial had passed by a hair, so it now has 80 readers.
- The backlog waited for marks that had not been asked for, which cost 500 texts a second.

## Left
- A member that holds back a slice's last frame, or sees what is asked again after a cut, can learn which slices went first.
- A guard now holds a whole backlog of up to 3 MB for a link, where it held 192 KiB. No storm has been run with it.
- Only a mailbox's last 4,096 items or 48 slices are searched, and a group's last 512. An urgent post in a short backlog waits for the other short ones.
