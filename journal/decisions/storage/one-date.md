# One date: telling lost mail from expired mail

**Problem.** After a loss, mail that was waiting must go again, and mail that had expired must not. 0.6.0 decided that by a third clock: seconds for which the directory had seen every shard served.
Each shard aged its mail by its own clock, so every way in which the two could part was a bug. Six were open (N1806, N2103, N2704, N2748, N3002 and N3360), each with a test that was expected to fail.
The patches to keep them together were a list of earlier retentions, an entry in the log every hour, reports of stalls, and a look at the device's clock.

## Options

Only the last was built. The others were weighed on paper, against the tests that existed.

| rule | why not |
|---|---|
| Refuse whatever is a retention old now | A sender who is away for 14 days must resend by hand. Every old stub would also be called lost, since nothing says that its mail had expired |
| Compare the date with the loss's, less the retention | Mail does not age while its swarm is down or frozen. It loses waiting mail in silence if the operator takes ten days, and one fast clock does the same |
| Each shard reports the date through which it has expired | Sound only if dates never fall along a log, so they need an entry and a new index header. A stub of 0.6.0 has no date to compare |
| **Each shard reports the index through which it has expired, and the date decides only what nobody saw** | Chosen |

The surprise was that stubs already had the exact answer. They have always carried a log index, and a shard has always known through which index it has expired. Only the directory had to keep that figure.
So the usual loss needs no clock, and stubs and logs from 0.5.0 on are judged exactly, which N1806's entry had called impossible.

The date is needed for a restore, and for a swarm that is lost while the directory is down. Nobody then knows for how long the shard ran. Mail of under a retention and a day goes again.
For older mail there are two runs that no node can tell apart: in one the network ran and the mail expired, and in the other it was off. So its sender is told, and has `resend`.
A date thus never calls mail expired, and a wrong clock can at worst turn a resend into a question.

## Hand-over

The shard forgets an ID with its mail, so a late member can revive what has come back and expired.

| bound | outcome |
|---|---|
| A retention after the first date | On paper. Mail that was 13 days old at the loss would get one day |
| Until any mail from after the loss has expired | On paper. It needs no state, but two tests have a lone member return later than that, and rightly hand over |
| **Remember each ID that came back** | Rejected at first, for up to 2.3 million a swarm, and [built later](../../bugs/N4124-late-node-hands-nothing-over.md) |
| Until mail that came back has expired | Chosen first. Resends carry a mark, and the epoch notes the first one's index |

On a busy network the last equals the second, since some sender returns at once. A member that was later than that handed nothing over, where 0.6.0 did. That was a loss, so it did not last.
The same test replaced the 90 days for which groups kept old keys (N2706). A salvage by command was not built, since it would bring back nothing that hand-over does not.

**A log's end** (N2920). Setting the whole log aside had been tried, and empties a voter just after a restore. Only the overwritten entries are now copied out, and at first the append did not wait for that copy.
A crash in those milliseconds lost the copy, so [it now waits](../../bugs/N6460-crash-loses-the-end-of-a-log.md). After a plain power cut the copy holds mail that was never acknowledged, which may be delivered. Its posts are left out, since their author may have been removed since.

**The quota** (N4034). Charging resent mail apart would need a second counter in every mailbox's row. Holding it to half the quota would make a full mailbox of unread mail wait. So new mail may use a second quota for 90 days, and marked mail may not.

**A backup's records** (N4012). Installing them at once was rejected on paper: an old record would send old invitations, and could make a sound successor look usurped. They are used only when the swarm has none.

## Wrong guesses

- That the roster's time could go altogether. Shards recognise one restore by having begun their epochs at the same time, and a restore that is staged over a day has no such date. So the roster keeps the date on which every shard was last served, which needs no sum and no report of stalls.
- That doubt could begin at exactly one retention. A restore took 15 s under a retention of 14, and the member's mail was left. It has 0.6.0's day of slack.
- That the earlier retentions could be deleted. Operators raise the retention for this upgrade, which would have revived the mail of an old loss. Their reader stays, and nothing writes them.
- That a hand-over's mark could be checked against the first index that came back. That entry follows the mail, so a follower could push the post without its mark.

## Cost, and what went

- An epoch takes about 28 bytes, not 15, and so a shard lists about 500, not 768. The roster has about 10 bytes more for each shard. The first mail to come back causes one more update of the map. These are counted, not measured.
- The swarm learns which mail is a resend. A sender who marks new mail can close the hand-over a retention later, and no sooner.
- Gone: the sum of served time, the writing of earlier retentions and of `Served` entries, reports of stalls, a hand-over's guesses, the device's clock in the judgement, the 90 days of notices' stubs, and the sending of texts without their files.
- The first commit removed 525 lines of code and added 913. So it removed states, but not lines: readers of 0.6.0's data stay, and the log's end is new.

## Tests

`dates::over_random_losses_…` in the simulator mixes outages of the directory and of the swarm, brief retentions, fires, restores, late senders and late members. A new device says what is waiting before and after each loss.
In its ten seeds 56 messages stayed gone, 32 arrived and 8 were left to their sender. It fails with each of three teeth: `expiry-outlives-its-swarm` at seed 5, `hand-overs-end` at seed 6, and `senders-are-told` at seed 0.
`known/old_stubs_protect_their_mail` has 0.6.0 save and lose the mail. Three scripts that tested only texts going without their files were deleted.

The change moved the simulator's draws, and one seed then showed that a guard's all-clear flaps in a cold start and stays off for 10 s. That hit a guard in 13 of 30 seeds. A withdrawal in a guard's first 3 s is no longer held.

## Left

A restore forgets a retention that was shortened after the backup. A swarm that is cut off from the directory counts as lost from then on, though it may serve and expire mail. A sender who returns after a handed-over copy has expired stores it again.
