# A second reading of the tests and promises that changed since 0.7.0

A second reader (a model), who wrote none of the changes, read those from `54b23319` through `1840255e`, and ran nothing.

## Tests

| where | verdict | why |
|---|---|---|
| `custody::a_second_loss_revives_no_mail_…`, and the test of `fate` | Looser in one way, and stricter in another | Nothing now asks that expired mail stays gone after a second loss which destroys its record. A new test asks for the unexpired text that the old rule lost. The old tests were right for the old promise, which has changed (N6034). |
| `open_n6013_…` | Looser | Four of eight runs, those behind a box that hangs up, are now expected to fail. The first late run ends the test. The test was right, and its fix was undone because of N6383. Two trials are listed as open for it. The limit of 15 s stands. |
| `open_n6054_…` | Looser | It is now expected to fail. The test was right, and its fix was left out because it timed earlier posts too. |
| `wrong_clocks::a_correction_that_waited_…` | Looser | The case of two clocks that are fast by different amounts is gone, and no expected failure took its place. That case was right, and is a known issue (N6050, N6370). Two cases of equal errors were added. |
| `many_shards`, which is new since 0.7.0 | Looser | The test of a refilled member sends for 60 s in place of 120, and no longer awaits recovery or audits. The sixth member's test has 120 shards in place of 200, and is shorter. The accepted loss has 60 in place of 200. Nothing shows that the first versions were wrong. |
| The web app's first load | Looser | The bound rose from 1,500,000 to 1,550,000 bytes, since the load measured 1,528,187. The old test was right. |
| `until_settled`, and `found` in `operator/fleet.py` | Looser | A set-up may take until the script's alarm at 420 s, where it had 30 to 90 s. This includes clean restarts and the admission of nodes. The old limits were no verdicts, but a slow start now goes unseen. The failure in `dns_name_never_tried` was not traced again. |
| `record/load/check.py`, repeats | Looser | A line no longer counts as a repeat if its command overlapped a freeze on that device. The old rule was wrong, since the manual already let a suspension repeat one message. The new rule excuses any number, which is more than the manual does. |
| `record/load/check.py`, exit codes | Looser | A second `fetch` may exit with 1 after it has waited out its timeout behind another. The old rule was wrong, since the manual already said so. |
| `operator/restores.rs` | Looser | Before `renumber`, the status may be Degraded, if its only fault is the guards' addresses for workers. The old test was wrong, since it pinned a false all-clear (N6102). The new one would still accept that false Healthy. |
| `python/tests/test_wheel.py` | Looser | Two withdrawals of one message no longer have to share a row, and both must be saved. Its author says that this behaviour changed. The checks of what the reader gets stand. |
| `upgrade_under_load`, `upgrade_to_a_new_level` and the audit's stories | Looser for 0.6.0 only | They now start from 0.7.0, with the same verdicts. The archives and other scripts still upgrade from 0.6.0. |
| `make-staffed` | Looser for 0.7.0 only | The new archive has no name that has moved. The archive of 0.6.0 is unchanged. |
| `upgrade/staffed.rs` | As strict for 0.6.0, and new for 0.7.0 | Bob's `version` and `behind` are not compared, since he gets a correction when he connects. The line from 0.6.0 has neither field. Their new values are not asserted. |
| `.ci/run` | As strict | The three stages of scripts still cover every earlier script, and a lint is new. Tests on a real clock have less beside them, and untimed scripts have fewer jobs. So CI gives less stress by accident. |
| `wrong_clock` | As strict | Every offset and verdict is the same. |
| The tests of `peer/queue.rs` | About as strict | They now check the frames that are written, a tighter bound on memory, and that a long push survives. The check that a further reply to a reset circuit reports the reset is gone. The backlog's test ignores `Queued` frames, and keeps its limits. |
| `waking::a_follower_keeps_every_subscription_…` | As strict | The newcomer is now a colleague, since a guest changes the key on purpose. The assertions are the same. |
| Three teeth | As strict, by reading | Each removes the same rule from the new code. Their author had not run them. |
| The simulator's probe, the lab's workers, and the other changed tests | As strict | They follow new frames, fields and signatures, or shorten waits, and keep their assertions' limits. |
| `check.py`'s slack, N5091's test, the courier's tests, `full_links`, `full_disks`, `late_news`, `lost_words_go_again_…`, the history's checker and the archives' tests | Stricter | The slack fell from 1.5 s to none, and N5091's test must now pass. The others gained assertions or cases. |
| `regressions/trials/` | No verdict differs | Of 188 files, 135 match the testers' originals, apart from format, imports and descriptions. Eight differ only in paths or style. `crash_writes_workers_addresses` now allows core dumps before its guards start, and no longer while they run. The other 44 had no original to compare. CI runs none of them. |
| `trials/letters/program_loses_file_…` | As strict | It was changed to follow the manual's new rule, and then changed back. It is expected to fail (N6066). |

## Promises that became weaker

| what is weaker | what it was traded for |
|---|---|
| After a second loss, mail that had come back and expired can be stored again. A device that already has it hides it, but any other can show it. | A returning node no longer leaves out the only copy of unexpired mail (N6034). |
| If no loss is declared or proved, a saved message from a node's last seconds is left out once another has taken its `--id`. | A plain power cut no longer revives words whose sender was told that they had failed (N6018). Once a loss is known, that mail is taken however late, which is stronger. |
| While the map lists a loss, a former poster with an altered program can backdate an order, and it counts. | A true correction by somebody who was demoted later survives a loss as an order (N6032). |
| A seized device gives up the old group keys that it had at packing, until that file has come back or lapsed. | A courier's file that is opened late still gives its mail (N6082). |

## What was changed after this reading

The tests of a refilled member and of a sixth member have their first workloads and checks again, and pass. The record's checker no longer excuses repeats around a freeze. `restores.rs` now refuses the false Healthy.
`open_n6013_…` fails on its budget before any run is late, and now expects that. Nobody else has read these four edits.
