# Tracing the failures that refused a day's work

**The problem.** A run of CI failed three scripts, and earlier runs had failed [four more](stages-side-by-side.md#runs). All had been put down to load. For four of them that was wrong.

**How to find one.** Run 12 to 18 copies of a script on one core, with `taskset`. That reorders events within seconds, and leaves the other cores alone.

| test | cause | shown by | fix |
|---|---|---|---|
| `dns_name_never_tried` | The kit had the system choose a free TCP port, closed it, and started a relay there. Any worker on the machine could hold that port for UDP. The relay would end, and a node that is away leaves a network healthy but never ready | With 8,000 UDP ports held in a namespace, the old script failed with CI's words after 97 s, where CI had 95. The new one passed | `spare_address` counts ports below the system's range, on a loopback address of its own. Two more scripts chose ports in the old way |
| `systemd_is_told` | **The product's:** [N4620](../../bugs/N4620-systemd-is-told-too-early.md) | Pausing the other members for 2 s | See there |
| `deleted_text_stays_in_free_blocks` | A command returns once its home's owner has closed the store, which is before that process has ended | Reading the code | It syncs the file system, and unmounts lazily, as every script now does |
| `used_id_blocks_move_posts` | Its set-up wanted exit 3 for posts to a closed group. If the news of the closure comes while they are on their way, the device gives up their other route. They are then rightly unknown | 23 of 42 runs, with 14 on one core | It requires that both wait because "the group is closed" |
| `a_network_starts_from_its_directory_…` | Starvation. It founds the default 960 shards, so five members each create 960 logs at once. With eight such networks on one core, a member ran for 1 s and waited for 68, and the directory kept changing leaders | 36 of 36 runs, with 8 or 14 on one core | None. It has failed only beside eight builds |
| `invite_serves_only_ipv4` | Not found | It passed 8 of 8, with its 53 nodes four times on one core | None |

**Wrong guess.** A network that does not settle was taken for a fault of gathering leaders. That needs three swarms, and the script has one.

**Failures now say why.** `network status --wait` names the nodes and shards that it still waited for. A script that fails prints the status's findings, the nodes' last warnings, and the error with which any node ended.

## Runs

Each ran beside eight developers' builds, at loads of about 30 to 310.

| program | scripts | result |
|---|---|---|
| `a1a3f176` | 544 untimed, 12 at once | 540 passed. Three lacked the example that they run, and the new `systemd_is_told` failed, as it should on that program |
| The same, with N4620 fixed | 62 timed, 8 at once | All passed |
| `aa02c540` | 549 untimed, 20 at once, beside 62 timed, 6 at once | All passed |
| The same | Three of the mended scripts and five of their kind, six times each, 24 at once on two cores | All passed |

The timed scripts passed twice at loads like those of CI, or higher, so the order and niceness of the stages stay as they are. The Rust tests, the audit and the browsers were not searched.

**Left.** A post whose refusal crosses the news of its group's closure stays unknown. Sending it by its other route would settle that, but the device no longer sends what may be sealed for somebody who is out. That cause was read from the code, and not traced in a run.

## A run beside eight builds
At loads of 340 to 500, on `44dc9c3a`, a run was stopped after 147 scripts. Seven of those had failed or given no verdict, nearly all by a set-up's time running out, and they were not traced.
The page's test of copying an address missed the word "Copied", which stands for only a moment. The page now notes that word itself, and the test reads the note.

## A survivor that never had the mail
A cold run on `4a63d31d` failed one script, `known/second_returning_member_revives_expired_mail`, with "the mail was not handed over". That reads like a loss, and is not [N4600's symptom](../../bugs/N4600-hand-over-did-not-end.md).

The script kills all five members as soon as a send is saved, wipes three, and expects one named survivor to have the mail. But a send is saved once any three have it.
In 301 runs of its first part on crowded cores, that survivor's log was behind in 11. The mail was missing once, in a run in which the survivor was three entries behind. It came in all 290 runs in which the survivor was level.

Ten scripts made that assumption. They now wait until every member has the whole log before they kill any, and their verdicts are unchanged. Nobody else has read that edit.

## A survivor that never had the mail, again
A run on `219e01e6`, at a load of 262, failed `operator/retire_cuts_a_hand_over_short`: the readers got 59,592 of 60,000 saved texts, with every log marked handed-over. The hand-over had changed that day, so it was the first suspect.

The script kills all five members when the last send is saved, and starts one again. To tell the causes apart, the texts in each member's log were counted at the kill. Every fetch exited with 0.

| Run | Texts in the survivor's log | Texts fetched |
|---|---|---|
| As the script was, three times | 60,000 | 60,000 |
| The survivor is paused near the end, four times | 55,104, 54,696, 52,656 and 52,652 | The same numbers |
| Paused at 53,368 and 56,124, woken, and waited for | 60,000 | 60,000 |

So the hand-over gives exactly what the log has, and a survivor that is behind gives this very symptom. The build from before the change shows it too. In the code, a ticket belongs to one parcel and ends with its first answer, so no late answer can pass over mail.
The failed run's folders were gone, so its cause is inferred. In about 20 further runs without a pause, at loads of 100 to 240, no member was behind.

The search above had missed the scripts in `operator/`, and six in `known/` that only slept for two or three seconds. All now wait, with verdicts and workloads as they were.
The wait itself compared counts of entries, which a deposed leader's entries could falsify, and went on silently after 10 s. It now compares each log's last term and index, and a member that stays behind fails the set-up.

**N5130 was seen once, and is not traced.** In one of five runs with a member paused for good, the bulk send took about 215 s instead of about 40. The one shard that was examined had a new leader within seconds.
Yet 1,096 texts for six mailboxes stayed in the outbox for three minutes, in doubt and not refused. All were then saved. The sender's budget for repeats is the first suspect, since whole batches had gone four to eight times.

## The last runs before 0.7.0

| cold run | machine | outcome |
|---|---|---|
| `6c44fb77` | quiet | Passed, in 22 minutes |
| `219e01e6` | shared with builds, at loads of up to 400 | Ended early. `retire_cuts_a_hand_over_short` had failed, and was mended as above. `handover_loop` had missed its limit at a load of 281, and was not traced |
| `e5df2050` | Its host took 12 to 14% of the time, where that was sampled. From minute 15 other checks ran beside it, and the load reached 560 | Ended early. Six scripts had failed, all of which passed in the run before |

| script | cause | change |
|---|---|---|
| `resent_file_saved_without_part` | The status names damage while copies are still being looked for, and `accept-loss` rightly refuses until then | Three set-ups wait until the damage is beyond repair |
| `moved_posts_go_round_proxy` | Inferred: an attempt went unanswered, so the post was unknown and not refused. Pausing the members shows that | The set-up takes either exit, and requires the outbox's reason |
| `old_stubs_protect_their_mail` | A new directory leader begins the step of 0.6.0's clock again, so that clock had not counted the old mail as expired. Restarting the directory shows it | The set-up waits for that |
| `new_guards_get_nobody` | After every send guard has retired, the first send takes about 12 s (N949) of the script's 15. `6c44fb77` fails it too under load | It runs among the timed scripts. **The product's delay remains** |
| `full_disk_leaks_index_tables`, `monitor_key_cannot_compare` | Their nodes were starved of cores during the set-up | Each gets its own share of the cores |

Once the load had passed 370, four timed scripts and three of the operator's tests failed too. They were not traced.

A cold run of `370411b5` then failed twice, while its host took about 14% of the time. A follower in the audit was 0.3 s past its five seconds, and `hand_over_omits_earlier_parts` ran out of time in its set-up, with nodes "not serving".
Both ran beside the builds, at loads of 290 to 385. So tests on a real clock now wait for every build, and the scripts for the audit. No test's limit or workload changed.
By the stages' times, a run then takes about 40 minutes, which gives up the target of 25. Only the order was tried, with empty stages. **No whole run has been made in this order.**
