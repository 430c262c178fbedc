# A second reading of the tests that changed with the courier and the fleet

**The problem.** A test that is replaced must be as strict as before, and no gain may come from a weaker promise. A model that wrote none of the changes read the difference from `a1a3f176` through `29bac7ae`.
All judgements here are model-labelled.

**The method.** It read the changes to existing tests, scripts, scenarios, judges and CI, and to the promises, the threat model and the known issues. Nothing was built or run, and new tests were not judged.

## Looser

| where | what was lost | what would restore it |
|---|---|---|
| `polls_that_a_timer_starts_need_no_headcounts` | A poll could cost one frame. It may now cost 3.3 at polls every second, and 15 at the earlier 5 s, which a headcount for each would pass | A bound for the 5 s case from its measured count |
| `a_quiet_swarm_sends_fewer_frames` | A hundred sends may take 1,500 frames, where they could take 1,050. The idle bound fell from 550 to 460 | Nothing, while [leaders are spread](../decisions/storage/quiet-swarms.md) |
| `a_fetch_at_the_furthest_follower_…` | The proof may take 208 ms, where a trailing voter's had 128 | The same |
| `fleet-staff` | Its thin wakers are now [mimes](../decisions/testing/mimes.md). The checker sees none of their reads in the measured time, and their catch-up ends at arrival. They also load the guards more, so figures from before cannot be compared | Nothing that the lab can afford. The whole wakers are checked as before |
| `a_waking_takes_one_onion_…` | A sync with no change takes one more onion. That is the price of N4641's fix, and the count is still exact | Nothing |
| `used_id_blocks_move_posts` | Its set-up no longer checks a sync's exit code. It checks why both posts wait, and the verdict is the same | Settling a post whose refusal crosses the news of a closure |

**The first three, measured afterwards.**

| test | before the ring | as it was read | measured | now |
|---|---|---|---|---|
| a far follower's proof, in ms | 128 | 208 | 70 | 128 again, and 168 at 16 more phases |
| frames of an idle swarm, and of 100 sends | 550 and 1,050 | 460 and 1,500 | 444 and 1,447 | 450, and 1,010 more than idle |
| frames for 144 polls, or for 720 | 144 | 2,160 | 660 to 870 over seven seeds, for either | 900 |

The last two cannot be as they were. Both figures needed one leader for a swarm, which [cost the p99](../decisions/storage/quiet-swarms.md). With every voter sent each entry at once, ten frames are a send's floor.
And 144 polls that are spread over 18 members cannot share proofs that last 2 s.

**Mended during the reading.** The test of a fetch at a far follower had lost its assertion that nothing saved is missed. The test of polls had lost its 5 s workload. `storm-staff` had mimes for a while, and is again as it was.

## Promises

`docs/promises.md` did not change. The threat model gained the courier, and took back two leaks: a sketch's size, and an urgent post's exact place.

- **N4037 left the known issues with no change of behaviour.** The threat model and the guide to roll calls now state it.
- **N4488 is fixed but for a limit,** which is in the field guide: a file of over half the quota can be refused unwarned.
- **N4341 and N4342 were closed in the simulator.** The runs of real processes that found them were not repeated.
- **A cut between a leader and one follower** of a quiet swarm can take 3.2 s to notice, if no mail crosses it. Before, only a cut between two followers could.
- **N4842 and N4700 are new known issues, and not fixes.** The first gives a wrong answer: a courier's "complete up to" can vouch for unread groups. The second has no test yet.
- **The README's list is shorter.** It no longer has the lesser issues after a loss.
- **The manual's rows for urgent mail and legible photos have new seeds,** which it names. Its targets for a node's CPU are now against 0.6.0. Those for sends are easier than before, and all are shown as missed.

## As strict, or stricter

- **No test's seed was swapped,** and CI has every stage that it had. The audit did not change.
- **Stricter:** `assert_even` no longer accepts one leader, and `last_text_is_handed_over` has its last member again. `systemd_is_told` pauses the other members. A repair on small disks has five cases for one, and learners. N4342's test is no longer expected to fail.
- **Gone with their mechanism:** the tests of one leader, of trailing voters, and of subscriptions that move to the leader.
- **Changed to match the product:** a warning of little room after a refused file, a request that no longer follows a sketch's size, a byte of parity's header, and a store's header in the browsers' harness.
- **Only the setting changed:** a full mailbox's test waits for its files before a drop, and scripts take addresses from the kit and unmount lazily.
- **`a_new_key_costs_one_request_…`** has 15 posts on a slow link, where it had 24. Its author says that only this version fails without the fix.
- **`dates::over_random_losses_…`** counts mail as lost only if a member still served it just before the loss. That read must reach the end, so only mail that had expired is left out.
- **A page's test of copying** has the page note its passing words, and asserts them exactly. It no longer checks that the button is visible at that moment.

## Two older edits

- **`fate.rs`.** The assertions follow a wider promise: a hand-over is still taken after returned mail has expired. Both sides of the limit after a second loss are still asserted. Three cases are new: an unknown epoch, mail that may be unsaved, and a second loss that keeps the memory.
- **`colleagues.test.js`.** It waits for "saved" in the roll call that it answered, where any would do. That is stricter, and the assertions are the same.

## Names and switches

A search of the added lines found no name of a workplace, path of a machine or host of a registry. Experiments' environment variables are only in the journal's patches.
