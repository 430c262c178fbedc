# An order has versions

## The problem

Testers (models) of 0.6.0 found seven ways in which a roll call gave a wrong answer.

| | what happened | cause |
|---|---|---|
| N4001 | A reminder from a device that was behind put old words back in force | Each post took a new place, so copying words was the same as writing them |
| N4002 | The board listed people as safe under words that they never saw | A correction was a reminder, which those who had answered pass over. No reply said what it answered |
| N4003 | A wrong order stayed on top, and the right one vanished once answered | Nothing could end a call, and the page hid an answered order's words |
| N4004 | "0 Silent", with people unaccounted for | The board listed the group, and not the team's list |
| N4005 | A full mailbox refused a call for help, and only its sender knew | The quota knew no sizes, and no answer to a reader said how full a mailbox was |
| N4006 | "No call for help so far", on a device with no link | The board had no time |
| N4007 | A second `need-help --wait` exited with 0 | It judged only the answers that it had queued itself |

## Options

Most losers were ruled out by argument, and not built.

| question | chosen | not chosen, and why |
|---|---|---|
| What orders versions | **A time that only rises, with random bits,** in the label | The swarm's order: a correction that waited offline for a day would replace a later one. A count: two devices both make "version 2", and one that has corrected twice wins over a later one |
| What names the words | **The version** | A hash of the words. It would make a plain reminder free, but outlives a deletion and can test a guess. It also fails for north, south and north again |
| What is stored | **Only each post's version.** What is in force is worked out when it is read | A field for the version in force. A cancelled post, or one that proves to be a thief's, would have to undo it |
| A "safe" to earlier words | **It falls back to "silent" or "has it",** with a remark | Staying "safe" with a mark: the count is what a coordinator reads, and it would say that everybody has the correction |
| Ending a call | **A closing is one more version,** and a later call of the same caller replaces an earlier one | Telling members at `delete`, which scripts use to tidy one device. Letting any admin's call replace another's, which gives one seized device every order |
| A newcomer | **Gets the one order that stands** | None at all: they are silent on its board, and may have enrolled in order to answer |
| The formats | **New variants behind the old first bytes.** An option and a boolean are both enums of two variants to the codec | New tables and a migration, and a second reader for backups and copies |
| A full mailbox | **A reserve of 1/128 for short heads, and each page says what room is left** | Marking calls for help for the swarm, which shows who is in danger. Dropping mail unasked, which takes it from other devices. A mailbox for each call, which would end the sharing of a quota, but needs its own reader, custody and lock |

The reserve is 31 MB by default, which is a receipt and an answer of 256 bytes from each of 60,000 people. It is finite, and any short mail fills it, so at first the promise held only in part: the board said that answers may have been refused, and the call for help did not come.

### Past the reserve

While a swarm cannot tell an answer from other mail, other mail can fill whatever room answers have. So the swarm must be told something. These were weighed by reasoning.

| option | verdict |
|---|---|
| A larger reserve | The same fault, later |
| Marking every answer | Every caller's swarm learns of every roll call |
| Marking only calls for help | It shows the swarm that somebody is in danger |
| **Marking any answer, once it has been refused** | The swarm learns of the roll call only if the mailbox is full, and never what an answer says. It costs that answer one round trip |
| A bound on the mailbox's bytes, some way above the reserve | A mailbox can be far over its quota, after a loss or once the operator has lowered it |
| **A bound on marked mail alone, in the leader's memory** | No other mail counts, and no stored format changes. A new leader starts the count again |

An altered program can mark anything of up to 1,280 bytes. It so gets 250 MiB a day past a quota, which is what it already had for parts that no head claims. If it uses that up, the board still says so.
An answer that goes again after a loss is not marked, and waits for room. That board already says that it is incomplete.

## Costs

- A reply under a correction is 9 bytes longer, and one with a note or position has 8 bytes of salt. The 256 bytes that hide what a reply says still hold a position and a note of 50 bytes, but only of 44 under a correction.
- A correction asks every member for one more receipt and answer.
- A page carries one more extra once its mailbox is nearly full.
- Versions added about 900 lines to the programs and removed 225.
- The figures for 60,000 in [the roll call](roll-call.md) were not measured again. A team's board now reads the staff's rows twice.

## What went wrong

- The first plan let a reply count for every version up to its own. A member who had answered a thief's high version would then have seemed to have the true correction. A reply now counts only for the version that it names.
- `Page.room` was first a plain field. Pages that come ahead of the cursor are stored as they came, so that would have changed a stored format. It travels as an extra.
- N4007's first fix judged every unsaved answer. `groups/saved_answer_exits_3` then failed: an old answer to a revoked caller made a saved one exit with 3. Only calls for help and their ends are judged now.
- A superseded order first lost its `urgent` mark in JSON. That changed what an old store shows, so it has `superseded` beside the mark.
- A tester found two more ways for earlier words to stay on top: [a caller who has gone](../../bugs/N4260-departed-callers-correction-is-ignored.md), and [a loss](../../bugs/N4264-loss-brings-back-a-superseded-order.md). The property test had neither.
- `-1,68` cannot be told from two whole numbers (N4018). Four scripts wrote `1,1`, and were changed: whole degrees are 100 km apart, so nobody gives a position in them.

## Tests

`versions::in_any_order_of_arrival_…` has three devices of one caller correct and remind while offline, and connect in any order, with backups taken in at both ends. It checks that no device ever goes back, that all end on the last words, and that each board says who has and has answered which version. It fails at its first seed if a reminder takes a new version, or if any reply counts for every version. The tests of the team's list, the reserve, the board's warning and replaced calls each failed with that part switched off.

## Limits

- Two corrections that are made in ignorance of each other are ordered by their devices' clocks. No other order exists: a fast clock's earlier post has the same bytes as a true clock's later one. With `--wait` the loser is told.
- A mailbox that was full, and has had room again through expiry before its owner fetched, leaves no sign. Refused answers are still sent again.

## Two leads about 0.5.0

Both were traced in the code only, since no build of 0.5.0 was at hand. 0.5.0 erased a call's answers when it deleted the call.

- **A member's device disagreed with a board that said "needs help".** That device had erased the answer, and the board was right. That device is in the same state as one that is restored from the phrase: its "safe" shows as disputed, and one from a device that knows of the call for help ends it. Later releases keep the answer.
- **An old backup's call for help may spread again.** If 0.5.0 erased the "safe" that ended it, the store is the same as one in which the need stands. It then spreads, for at most a week from when it was given, and any "safe" ends it. Taking the other guess would hide true calls for help, so this stays.
