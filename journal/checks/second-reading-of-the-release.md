# A second reading of the last changes before 0.7.0

A reviewer (a model) who wrote none of them read the commits from `6c44fb77` to the release's freeze. All judgements here are model-labelled. Rewritten manuals were compared only for the promises and most of the threat model.

## Changed tests and checks

| change | judgement |
|---|---|
| Ten scripts wait for all copies before they kill members (`6c44fb77`) | As strict. Mail is saved on any three members, so one named survivor was never owed it. The verdicts are unchanged, and a wait that runs out excuses nothing |
| The day's record no longer presses "Later" | As strict. The screen is gone, and the next step shows the enrolment |
| The record's judge and outages moved to files of their own | The same rules and plants. A week with more rules was added |
| Three tests of quiet swarms | Stricter than before that commit. Two of them are still looser than before the ring, as [the last reading](second-reading-of-the-courier-and-fleet.md) says |
| The test of dropped files now shrinks the disks | **Narrower, as the rule is.** Every assertion remains, but on roomy disks one mailbox is no longer held to twice its quota. A new test shows that a drop makes room there |
| The checker's followers, after deaths that are never undone | Stricter. It had excused them for the rest of the run |
| The lab's `unlike` must also be over three standard errors | **Looser for small classes,** and the same with about 400 whole workers. With ten, packets may differ by about one standard deviation. It is a warning, and was never part of a verdict. The firing that led to it [was not traced](../decisions/testing/mimes.md). It was left as it is |
| The lab's thin and whole staff have 8,000 others, and 500 who joined | The limit is the same. The log shrank the book's changes, so the old workload could no longer have shown a thin worker who skipped them |
| One change to the book takes under 400 bytes | It had come to count only the log's note. **The bound on the changed slot is back beside it.** Couriers and registrars fetch both, which no test bounds |
| The test of a crowd's larger steps was deleted | Its mechanism went with it. `links::crowd` bounds a waker's time, calls and packets under the beat that replaced it. No test there times a push in a crowd |
| A crowd now lasts 2 s at a guard | As strict. The test still has too few packets, too few links, and the crowd's end |
| The test of a cut sync's date is no longer expected to fail | Stricter. It now also asserts that the group was unread |
| The tests of hot members | Only added to |
| The web app's first load | The limit fell from 1,640,000 to 1,500,000 bytes |
| N1808 moved from the known issues to the promises | Nothing was mended, and its `open_…` test still fails. **It is in the known issues again** |
| N2101, N2102, K35, K47 and K51 are called limits in the journal | Nothing was mended. Their `open_…` tests remain, where they had any. The threat model gained a sentence on mail that goes again after a sign-out |
| The lab's wait before it writes an own post ([N4941](../bugs/N4941-lab-delivers-an-own-post-early.md)) | The check is unchanged. The cause was found by reading, so only another run of the fleet can show that the violation was the lab's |
| N2729's script is no longer listed as open | Its verdict is unchanged. A relay now gives a greeting 60 s instead of 40, within the same bound on their number |
| The lab writes again the rows that a record of the book left out | As strict. It now compares each row's contents, where it had looked only for the ID |

## What was played

| suspicion | result |
|---|---|
| A lost text was corrected on a device that never returns | **Lost in silence.** [N5090](../bugs/N5090-loss-drops-a-text-corrected-elsewhere.md), which N5020's fix caused, is fixed |
| A lost file's correction has been deleted, which was one of N5020's untested corners | It is given up openly, and `resend` refuses. That has a test now |
| A restored device corrects what was withdrawn after its backup | Right with a linked device. With only one it is [N5091](../bugs/N5091-restored-device-corrects-withdrawn.md), which is open |
| The web app from before the smaller build is updated with a text unsent, and starts with no host and no network | In Chromium it kept its mail, found an accented word in its old index, and sent both waiting texts once |

## What was only read

No loss or wrong answer was seen in the dates of mailboxes, past orders, the hand-over, failing disks, the quota, held reads, beats, the replay record's job, the book's log or the quicker failover. These remain:

- N5020's other corner, a `resend` of a given-up file whose text was corrected, still has no test.
- A damaged correction would have ended the whole transaction that queues lost mail. It is now passed over, which no test shows.
- A member counts readers who await a proof over all its shards. So many short reads of one shard that is behind could keep long reads of its other shards waiting. That would cost time only.
- The web app's SQLite now omits foreign keys, `ANALYZE` and `REINDEX`. The store uses none, and only the browser's tests would notice if it began to.
