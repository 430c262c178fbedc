# Which scripts the simulator replaces

**The problem.** At 0.6.0, 621 scripts took about 19,000 s between them. The longest took 400 s, which no number of cores shortens. About 200 have a journal entry that also names a Rust test, and a review proposed to delete those.

**The rule.** A script goes only if undoing its fix fails a deterministic test, and that has been seen. Each fix below was put behind a switch in one build, and its test was run both ways.

| script | seconds | its test, with the fix undone | that test's seconds | outcome |
|---|---|---|---|---|
| `closed_group_loses_last_posts` | 400 | `an_end_page_from_before_a_close_…` fails | 0.2 | deleted |
| `stuttering_swarms_loss_is_never_resent` | 250 | `mail_that_waits_in_a_swarm_which_keeps_freezing_…`, a new port, fails | 0.6 | deleted |
| `long_round_trip_costs_when_idle` | 247 | `an_idle_follower_spends_under_40_kb_…` fails, with the bug's own 45 kB | 10 | deleted |
| `flush_skips_refused_invitation` | 31 | `a_flush_tries_an_invitation_again_…`, a new port, fails | 0.2 | deleted |
| `fetch_starved_by_later_fetches` | 7 | `a_fetch_ends_though_another_caller_…`, a new port, fails | 0.1 | deleted |
| `bad_middle_after_outage` | 180 | `a_swarm_returns_while_two_of_three_middles_…` **passes** though no middle reports a bad reach | 3 | kept |
| `two_outages_deafen_follower`, `rolling_restart_deafens_follower` | 109, 98 | Both `a_follower_of_many_groups_…` **pass** though every subscription is charged again. The fix's other parts stayed | 30 | kept |
| `past_groups_crowd_out_restore` | 78 | `past_groups_crowd_no_present_one_…` **passes** without `give_out_room` | 70 | kept |
| `cut_link_moves_the_lock` | 127 | The test that its entry names no longer exists | | kept |
| `second_restore_swaps_names`, `spare_list_swaps_names` | 64, 62 | The same | | merged into the first |

**The wrong guess** was that a named test stands for its script. Of the seven old pairs that were looked at, two held. In the others a later mechanism probably covers the same case, or the test has gone. Whether those scripts still fail without their fixes was not tried.
So deleting the 200 by their entries would have dropped checks unseen.

**A port that was given up.** The two scripts about names were ported, and the port passed with each of three parts of their fix undone. Swarms now mirror each other's records, so one swarm's loss no longer takes a list.
On real processes too, 40 posts of 40 were saved and none was refused, so that trigger has gone. The merged script still checks both devices.

**The core in the simulator.** A simulated worker had only the engine, and tests called `Tx` directly. So nothing that the core adds could be shown there: names as they are typed, overlapping fetches, or a flush's retries.
It now holds a `Core`, and `World::request` encodes a request as the command line and the page do. The core's one random draw comes from a stream of its own, so no seed's story has changed.
`World::sync` still drives the engine itself. `Retry` would also hurry the groups' work, and move the timing of several hundred tests.

**Sleeps.** The scripts have about 390, and none was changed. About 30 last 20 s or more, for an outage or a retention to run out. A sleeping script costs a place in the pool and no core, and that pool no longer sets the length of a run.
