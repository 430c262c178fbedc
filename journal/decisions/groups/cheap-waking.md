# A cheap waking for staff

## Problem

A member of staff reads seven mailboxes: their own, `all-staff` and five teams. The lab's wakers had no book and found no changed records, so nobody had counted what a real morning costs.
`bench/staff-waking` counts the onions of the real `sync`. The simulator's `staff::waking` counts them for each program, on a link whose only limit is its round trip.

| onions | 0.6.0, real `sync` | before this change | after |
|---|---|---|---|
| nothing has changed | 9 | 9 | 8 |
| somebody has joined all six groups | 16 | 16 | 9 |
| somebody has also been revoked | 17 | 17 to 18 | 11 |
| kB both ways, in the same three cases | 11.6; 29; 31 | 11.6; 29; 32 | 10.7; 22; 27 |

So the changes since 0.6.0, such as the poster's check of the book and the one kind of letter, had cost a waking nothing.

| in the simulator: nothing; joined; revoked | before | after |
|---|---|---|
| `sync` | 9; 16; 19 | 8; 9; 11 |
| `fetch` | 11; 18; 21 | 8; 9; 11 |
| the page | 7; 14; 15 | 7; 8; 10 |
| the web app | 9; 16; 19 | 8; 9; 11 |

Mail takes two round trips with the handshake, from three. The posts of a group that has put somebody out still take three.
One of the last column's onions reads the lock of the revoked person. About 64 colleagues do that, so it is everybody in these small tests, and one waker in twenty on a day with 41 leavers among 60,000.

## Each change

The counts are read off the same runs, since each change removes requests of its own kind.

| change | gain alone |
|---|---|
| A fetch goes on after a changed record, if the read key is the same | One onion and one round trip for each such group: 6 of the 16. A follower also keeps its subscription, where every follower used to subscribe again whenever anybody joined |
| The book is read when the record of `all-staff` has changed, and not also at the start | One onion at every `sync`, `fetch` and return of the web app |
| Trying refused mail again no longer reads the list and the book | Two onions at every `fetch`, and up to two at a `sync` on a device that is already connected |
| A post in the last week stands for a member's renewal of the lease | Six onions of the first waking in each week. A fifth of a morning's crowd would otherwise have written to the leader of `all-staff` |
| A member searches only a large record's recent slots | 590 µs to 7 µs for each reader of a book of 60,000, in a loop over a made-up book with 82 changes. That is 23 core-seconds of one swarm for 40,000 wakers |
| Polls have a spare route | See below |

## Each class of link

Fifteen copies of one home fetched 21 texts in the simulator, with and without the first two changes. The figures are seconds, as median / worst. In the revocation, only `all-staff` has a new key.

| | all mail, before | after | the whole fetch, before | after |
|---|---|---|---|---|
| `mobile`, joined | 0.6 / 0.8 | 0.5 / 0.7 | 2.0 / 2.8 | 1.4 / 2.8 |
| `mobile`, revoked | 0.6 / 0.8 | 0.6 / 0.8 | 1.9 / 2.6 | 2.0 / 2.7 |
| `geo`, joined | 2.4 / 3.2 | 1.8 / 3.1 | 3.4 / 4.3 | 3.5 / 5.1 |
| `geo`, revoked | 2.6 / 4.0 | 2.6 / 3.9 | 3.8 / 5.2 | 4.0 / 4.8 |
| `edge`, joined | 4.7 / 5.6 | 4.8 / 5.7 | 7.0 / 7.9 | 6.7 / 9.7 |
| `edge`, revoked | 5.0 / 7.0 | 5.1 / 7.0 | 6.8 / 8.9 | 7.2 / 8.8 |
| `awful`, joined | 19.4 / 27.9 | 17.2 / 20.3 | 27.1 / 40.4 | 26.9 / 38.6 |
| `awful`, revoked | 19.3 / 34.4 | 18.6 / 23.5 | 28.0 / 40.4 | 26.5 / 29.8 |

A lone worker gains little time, since the same mail must still cross a new link, whose first flight has ten packets. The gain is in what a crowd costs the network.

## What was not met: a new key

The target was 9 onions and two round trips, for a waking that included a revocation. A revocation changes the read key of `all-staff`, so the first fetch is signed with a key that the revoked person also has. These were weighed by reasoning.

| option | verdict |
|---|---|
| Serve the old key the posts that were stored under it | A seized phone would get what it had not yet fetched |
| Send the posts sealed to the new read key | A member keeps no earlier read keys, so anybody who knows the mailbox could watch the sizes and times of its posts |
| The same, padded to one size | It shows nothing, but 4 kB of padding costs a guard more than the onion that it saves, and 20 posts do not fit |
| A read key for each run of 1,024 leaves | With 41 leavers a day, half of the 59 runs have one |
| **Ask again with the new key** | One onion and one round trip, for that group alone |

So a large organisation, which has a leaver on most days, pays 10 onions for a `sync` and 9 for the page.

## The book comes one round trip later

The book used to be asked for beside the mail, and again when `all-staff` had changed, since the first answer might be older than that record. Now only the second request is made.
The names in a changed book therefore come a round trip after the mail, as they did. A `sync` ends no sooner than before, and up to a round trip later if it then reads a lock: 1.4 s against 1.0 to 1.3 s, over a 300 ms link on a busy machine.

Three ways to keep only the first request were weighed. The record of `all-staff` could name the book's, the book could name that record, or a member could say how long a record has been in force.
Each needs a new format, and asks for the book on mornings when it has not changed. They save nothing after a revocation, when the posts need that round trip anyway.

What keeps this safe:

- A post that depends on the book still reads it, with a request that began after the post was written. That code is unchanged.
- `fetch` holds its lines back until `all-staff` has answered, as it did for the book.
- The book is asked for regardless if `all-staff` fails twice, is in doubt or has had a loss, or if the book may lack a revocation.

**What it costs.** A registrar may be cut off between its write to the book and its change to `all-staff`. A `sync` then no longer shows that revocation until the registrar is back, as the page never did. Such a revocation is not yet called in force. That was a weaker promise than 0.6.0 gave, and [has been undone](../../bugs/N4641-sync-trusts-a-revoked-device.md).
A test found this by accident. It meant to keep `all-staff` off a swarm that it killed, and tested the conversation's key in place of the mailbox.

## A first sync

It already showed mail before the book, which goes behind all text and small files, and `fetch` waits for it for at most 4 s. A test now pins that on `edge`. Until the book has come, its senders have no names.
A large file that is announced after the book was asked for still waits behind it.

## A spare route for polls

Sixty pollers on `mobile` each read seven mailboxes every 4 s, with 2% of hops lost. Each column is one run in the lab.

| | one route | two |
|---|---|---|
| failed fetches | 6.3% | 2.3% |
| delivery, median / p99 | 2.5 / 5.9 s | 2.2 / 4.5 s |
| bytes for an idle hour | 3.6 MB | 4.4 MB |
| packets up; down | 104; 115 | 123; 137 |

That is a fifth more data, so low-data mode keeps one route.

## Also found

- [N4320](../../bugs/N4320-drop-refused-behind-a-held-file.md), when a sync ended before a download.
- A device took a group for small if it asked for five shelves, and then sent its polls to the leader. Most members of a full group of 60,000 ask for five.
- A test read a lock 0.1 s after its swarm had restarted, before the middles had dialled it. It failed on 4 seeds of 16 before any change. Having a sync try for a whole second left 2 of 16, and was dropped. The test now takes the first board that does not call itself incomplete, which must come within 5 s.
