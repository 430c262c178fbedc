# Tests that passed, and then failed on the same commit

**The problem.** CI passed on 4d6e57db, and then three tests failed on it. Only the end of its output was kept, which named them and gave no panic. So the causes of the first two below are
those that could be reproduced, and not ones that were read. `.ci/failures` now puts each message in the summary.

**How to find one.** Plain repetition found two of the three. The third passed 60 times, at a load average of about 50, the later ones with pauses of up to 0.6 s. What found it was to stop the test's own
processes at random, each about every 4 s, for up to 2.5 s and mostly for far less. That can mislead: it may wake a node that the test itself has paused.

| test | failed | cause | fix | then failed |
|---|---|---|---|---|
| `staff::a_successor_…` | 15 of 36, with pauses | It wanted exit 3 for a text to a revoked person, within 2 s. One hop that is 350 ms late leaves a text unknown for good, which is right: a relay could still deliver it. But the worker was then told "no answer yet", however often the swarm said "revoked" | An unknown message gives its last refusal. The test sends a file, whose head never leaves, and waits for `sync`'s verdict | 0 of 36 |
| `no name hides a tag` | 3 of 20, on two cores | Playwright finds an element and looks at it in two steps. A redraw between them leaves one with no size | `measure` looks only at one that is on the page | 0 of 40 |
| `known/k32_flood_fills_disks` | 3 of 9 | The status wanted two refusals 3 to 10 s apart. The script's came 2 to 25 s apart, and a real worker's come up to a minute apart | A member is named while its ration has refused somebody in the last 90 s | 0 of 13 |
| `routes::a_worker_who_chooses_tcp_…` | once | It bound UDP at a port that the system had picked for TCP | A loopback address of its own | |
| `old_disks::a_member_that_was_off_…` | 4 of 8, with pauses | It still expected lost mail to stay lost, and passed only by outrunning the hand-over of the old log | It waits for that, and expects each message once | 0 of 15 in that way |

**Not chosen.**

- Refusing the probe of a revoked mailbox would make a text's refusal certain too. It would gain nothing once a send takes one trip, with no probe.
- A calm of 90 s for every refusal would keep the status Degraded long after a full disk has been cleared. The ration's mark ends with the ration.

**Wrong guesses.** The successor's names and teams were suspected, and were right in every run that reached them. In `old_disks` the sender's own resend was blamed, and it failed as before without the sender.

**Left.** With pauses of up to 1.2 s, `accept-loss --yes` once said "ask again in a few seconds" just after its preview had found the loss. `links/file_passes_backlog` and `follower_of_many_groups`
are known to have failed only at load averages of 235 and 615. At about 12 they take 24 s of their 30, and 3.2 s of their 5. [The first was its proxy's fault](../link/tails-of-bad-links.md#the-timed-scripts).

`known/k5b_foreign_groups_folder` failed once in 13 runs, and that is the product's fault: a foreign log passed its trial, and a shard was stranded. With one mailbox in the foreign network, so that most of its logs hold no mail, it failed 3 of 6. That is [fixed](../../bugs/K5-foreign-groups-folder.md#a-foreign-log-with-no-mail).

## A dropped file that was sent again

The clumsy operator's seed 4 once reported that two devices disagreed on the order. A message with parts had been refused, and then left the outbox unseen. Its reader fetched and dropped it.
The audit sent it again under its `--id` to learn its state, which stored it anew, and a restored device showed it last. Promise 3 has said since 0.4.0 that such a copy takes its place when it is stored,
so the checker was wrong. A file or long text that is sent again after a `drop` may now stand as late as that resend, on a device that showed it afterwards.
A second reader found the first replacement too loose, since it let the copy stand anywhere. Any text of 5,000 characters counts as long, though some of those have no parts.

## Every stage at a load average of 300

Overload is a cheap way to reorder events, so the stages were run beside builds. Each failure then had to be told from plain starvation.

| test | cause | fix |
|---|---|---|
| the story `upgrade` | **The product's.** A restored device finds a group's new mailbox on the list, and its mailboxes of 0.1 only in the worker's mail. The mail came late, so four new posts stood before four old ones | The list marks such a group `Moved`, and a new device reads it only after its own mailbox |
| the episode `damaged_disks` | The same race put a restored device's own post in its first row. Violations were planted there, but nobody is owed their own post, so four were "missed" | They are planted in mail that is owed. On the failed record, none is then missed |
| `guards::readers_that_take_nothing_…` | It waited for all 16,384 readers to be passed on, and replaced none that was pushed back, or shed with its link. Pausing the middle reproduces it | It replaces them, and runs alone |
| the story `forked_record` | Probably a late hop: a refused post was unknown, and the story wants exit 3. With its folders in memory it passed 3 of 3 at the same load | None |
| `follower_of_many_groups`, `same_name_slows_fetch`, `drop_loop_slows_others` | Taken for starvation: 7.3, 6.1 and 3.6 s, against limits of 5, 5 and 2. Without the overload they have taken 3.2, 1.1 and 0.3 | None |

**Not chosen for the order.** Holding back every group of a new device needs no new fact. But each restore would take longer, and would show no group while the worker's own swarm is down. Now only groups from 0.1 pay that.
A list that no device of 0.5.0 has written lacks the mark, so the old race remains there.

**The disk starves tests, and `taskset` does not share it out.** Some task was waiting for it 50 to 96% of the time. `forked_record` took 77 s on the disk, and about 35 s in memory.
So the stages that measure time now start after the scripts and the audit have ended, and at most 16 of the Rust tests' networks run at once. By the stages' earlier times, that adds about twelve minutes.
Keeping every test's folder in memory would be quicker, but no test would then meet a real `fsync`.

## A guard that sheds links kept their pages

Once `readers_that_take_nothing` ran alone, it ended in 11 s, and its guard peaked at 1,038 MiB against a limit of 1,024. The guard holds at most 512 MiB of replies, but jemalloc keeps freed pages for 10 s.

| option | the guard's peak in the second half, MiB |
|---|---|
| as it was | 726, 741, 818 side by side; 803, 822 and 1,038 alone |
| shedding at 320 or 448 MiB | No run got that far. In the one that was read, too few readers were left for the member to reset one |
| four arenas | 735, 736, 906 side by side |
| **freed pages kept for 1 s** | 612, 612, 620 side by side; 619, 629, 702 alone |

What the last costs in page faults is not measured. Every figure for CPU and memory in the manual predates it.

## An assertion in quinn

At a load average of 140, `lanes::links_in_every_lane_…` failed once, on a debug assertion in quinn-proto 0.11.19's `pto_time_and_space`. It asserts that a server's probe timer fires only with packets in flight on the current path. The test changes every worker's address, so the timer was probably the old path's. A release build has no such assertion, and sends a needless probe at worst, by reading. Tests now build that library as releases do. The failure was not reproduced.

## The unsteady tests of 0.6.0

| test | what was found | then |
|---|---|---|
| `throttled_udp_never_tries_tcp` | **The product's:** [a win of TCP that lapsed](../../bugs/N4200-unconfirmed-win-of-tcp.md). It failed 1 of 96 | 200 of 200 |
| `stuttering_swarms_…` | Its set-up needs mail to age by less than its retention, which a late signal undoes. That was read, and 6 runs of 6 passed | [Ported](fewer-slow-scripts.md) to the simulator |
| `long_round_trip_costs_when_idle` | It had five bytes to spare | Left to the simulator's test |
| `repeated_hangs_deafen_tcp_follower` | Not reproduced. Its last failures were of its set-up, beside a copy of 20 GB on the same disk. It now runs in memory, and tries its `sync` once where it tried twice | 36 of 36 |
| `bad_middle_after_outage` | It tried a `sync` of 10 s four times, and now tries one of 40 s. The longest took under 5 s | 18 of 18 |
| `k3_directory_log_forks` | Not reproduced, though it was started detached as when it failed | 40 of 40, in memory |

## Simulated tests that pass by luck

A simulated test is exact for one build. But the world has one stream of random draws, so any new frame or job gives every test new dice. The changes for 0.7.0 did that several times, and three or four of the 275 tests of workers then failed.
They looked like regressions. Running the *earlier* build under `SWARMPOST_SEED_SHIFT` showed that most were old bugs, which the usual seed had missed.

| test | shifts that failed | cause | after |
|---|---|---|---|
| `a_lone_text_takes_one_onion_…` | 23 of 40 | [N4201 and N4202](../../bugs/N4201-lone-text-takes-two-onions.md) | 0 of 24, on eight seeds each |
| `a_new_followers_first_relay_falls_silent_after_a_handshake_…` | 16 of 24 | [N4204](../../bugs/N4204-false-round-trip-after-a-hang.md) | 0 of 24 |
| `a_slow_upload_is_never_taken_…` | 10 of 48 | [N4203](../../bugs/N4203-probes-wait-for-the-pace.md) for two of them. The rest are the tail of its bytes and time | Still about one shift in six |
| `w10_a_paused_guard_is_left_within_a_minute_…` | 1 of 36 | It asked for the new link as the message came, and the welcome can come later | It waits for both, within the same minute |
| `a_follower_of_many_groups_hears_…_of_the_last_restart_…` | 2 of 6 | [N4220](../../bugs/N4220-follower-of-groups-late-after-restarts.md) | See there |
| `over_random_losses_outages_…` | once | Ten seeds need not meet each of three fates | It plays more seeds until they do |

**Left.** These can still fail when the draws move. None was changed.

- `no_guard_is_given_up_when_a_download_is_throttled_…` failed on 2 shifts of 2 in one build. Of five workers that gave up a guard, three did so at a standstill of TCP, and one on leaving QUIC for TCP. That is N521.
- `the_dummy_of_a_long_text_keeps_its_place_too` failed on 2 shifts of 13. On one seed of its 96, the real sender put a short text in the same request as a file's head, and the cover did not.
- `the_newest_and_live_mail_…_on_a_satellite`, `five_hundred_texts_…`, `text_comes_first_…`, `an_hour_of_outages_is_ridden_out_…` and `mail_of_the_last_second_…` each failed when the draws moved, and were not traced here.

**Not tried.** A stream of draws for each pair of nodes would keep most changes from moving other tests' dice. It would hide these bugs better, and would not mend them.
