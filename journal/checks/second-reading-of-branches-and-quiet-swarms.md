# A second reading of branches, quiet swarms and the tests that changed with them

**The problem.** A test that is replaced must be as strict as before, and no gain may come from a weaker promise. A model that wrote none of the changes read the difference from `a64002da` through `9e09af75`.
All judgements here are model-labelled.

**The method.** One script picked every hunk that removes a line from a test, a script, a scenario, a judge or CI. Another picked the hunks that only add lines inside an existing test, since a longer wait hides there.
Those were read, with the changed lines of the promises, the threat model and the known issues, and five pieces of new code. Nothing was built or run. New tests were not judged, except the two scripts that were ported.

## Looser

| where | what was lost | what would restore it |
|---|---|---|
| `custody::last_text_is_handed_over` | Its survivor was the last member, and is now the nearest, since a trailing member lacks the text. The verdict is the same | The last member too, with the leaders spread |
| `the_start_of_a_picture_shows_it_…` | It asserted that a swarm could compute what a reader asks for. It now asserts a step of 1 KiB | Nothing, while sketches are asked for by their length |
| `no_link_behind_nat64` | Its original also gave the network a DNS name, and could judge the bytes of vain calls. The port has 30 s for 60, and also sends | A run with a name, which `no_link_behind_nat64_with_a_name` now is |

### Mended during the reading

- `an_answer_that_leaves_while_its_devices_sign_out_cannot_is_counted` had been given 10 s more before it read the board. It now judges the first complete board, within five seconds.
- The simulator's `assert_even` accepted one leader in any swarm. It now does so only where [the rules](../../docs/operator/placement.md#leaders) allow one.
- N4500: a shard now remembers marked mail only while it lists a loss. The first fix stopped remembering after 90 days, though hand-overs go on, so a later node could have revived mail. After a real loss the flood is still possible, and the threat model has it.
- N4501: a device's groups now also avoid the leader to which its own subscription will move. The simulator's `quiet_swarm` tests that.

## Promises that became narrower

- **Making room.** A `drop` always let mail in again. After twice the quota it now lets in only short mail, so a stranger can keep files out of a mailbox for a retention. That bounds a mailbox's share of a disk. The threat model still had the old promise.
- **A sketch's size.** A member now learns it to 1 KiB. Of the 13 s by which photos became legible sooner on `geo`, 5 s [come from that](../decisions/link/reports-and-tails.md). This gain rests on telling a node more.
- **An urgent post's place.** A guard that belongs to the group sees one of two pages, where it saw a slice. Such a guard could already find readers by posting.
- **Voice notes** have a priority of their own, which a guard sees. **A full mailbox's swarm** is told which mail answers a roll call. The threat model lacked both.
- **A revocation** reaches a `sync` only once the registrar has also changed `all-staff`. Until then it is not called in force, and posts still read the book.
- **In a quiet swarm** the last 250 ms of mail are on a bare majority, where all members had them within a round trip. The first promise asks for no more. A poll may be 2 s stale, which is within the five seconds.

No signature is checked less. Three promises became wider: a late hand-over, the five seconds by TCP in a crowd, and the order of decisions on wrong clocks.

## N1825 and N1835

All three were rightly moved to the limits. Each has a pair of histories that no device can tell apart, and a test of what happens instead.

- **A thief's timer from before the sign-out.** The README still lists it among the issues that can lose mail, as it should. The proof rules out only an automatic cure. An owner who knows when the theft was could undo timers from then on, and `sign-out` takes no such time.
- **Deleted mail in a store that was set aside.** Its expected failure was deleted, and an older test asserts that the file is named and left alone.
- **Blocks on a restored device.** The test now asserts that the mail is shown, and also that the block holds once the list is back.

## The riskiest code

| question | answer |
|---|---|
| Can a guard learn the mailbox from a branch? | It sees frames of one size, their count and the picks. Each hop allows one branch, under a key of its own, so no nonce repeats |
| Can the swarm learn what is urgent? | The guard gives credit on arrival, and a picked page is not stored ahead. A failed claim leaves the cursor a little further back if picks came first, which is no more than a slower link would do |
| Can a cursor pass unread mail? | No case was found. A frame's number is its nonce, pages reach the cursor only in order, and a refusal on a branch must be confirmed by a request |
| Can a removed member read on past a changed record? | No. The key in force is checked before each reply, on a branch too, and a branch holds only items from before its marks |
| Can a routine poll give a wrong end? | Only one that is 2 s stale. A `fetch` needs a request that began after it, and refusals and records still wait for a new proof |
| Can answers fill a disk? | No faster than other mail. The check for room comes first. Each change of leader allows another 250 MiB, and an altered program can use the day's allowance up and keep true answers out |
| Can the memory of returned mail be abused? | **Yes: N4500.** Any sender could mark mail as a resend in a shard that had lost nothing. A million such marks stayed in every member's memory, and left no room for a real loss |
| Does a quiet swarm keep a worker's reads apart? | **No: N4501.** A group's subscription avoided only the member that served the worker's catch-up. The worker's own then moved to the leader, which could hold both and see them end together |

Mail that came back before the upgrade is in no shard's memory, so a late node can revive it, as it could in 0.6.0.

## The figures

- "Every photo legible" is a new measure, which leaves out other files. The earlier measure went from 55 to 50 s on `geo`, and the new one from 51 to 38. The real program has not been timed since.
- The rehearsals' seeds changed, and frames' sizes were chosen on the new ones. The journal compares both programs on the same seeds. The manual now says so.
- The changelog said that urgent mail takes about half the time. The medians fell by 29 to 47%.
- The simulator's count of onions leaves out claims, of which a backlog takes one or two. Their bytes are counted.

## As strict, or stricter

- **No seed was swapped, and no limit of time or bytes was raised.** CI has every stage that it had.
- **Stricter:** a full mailbox must now take the call for help, in the simulator and in its script. A backlog must cost no onion. The tests of N1832 and N2903 are no longer expected to fail, and the first also checks a thief's letter.
- **`dead_records_stop_recovery`** is its original, line for line.
- **`curious`** guesses by three signs of a branch, and cuts the reader short, since slices are gone. Its sample, seed and verdict are the same.
- **Only the setting changed:** a directory test first waits for its swarms' leaders to gather, a replica test counts two voters' answers for four answers, and the planner's bound on counts is waived only in the new test of skewed shards.
- **A page's test of two roll calls** now answers the call whose board it reads, where it took whichever came first. `unsent_message_is_called_delivered` keeps its verdict, and takes another message as proof that a receipt came.
- **Changed to match the product:** a held frame that counts as two pieces in the same order, the shim of clocks for a node's new timer, "Delivered" beside "Saved", the page's words for an unchecked post, no book that names itself beside a barred one, and a pulse that always writes. The test of letters that wait for another went with that mechanism, which no program had used.
