# One foreign log of 0.1.0 spoiled four sound members

Status: fixed

**Found by** the manual's own caveat, which understated it. The tester of known bugs (a model) showed it on real processes.

**How it showed.** One member had another 0.1.0 network's `groups` at the upgrade. Over half of all fetches then exited 0 without the saved message.

**Cause.** Such a log names no network, and was given this one's name on opening. Logs are compared by index and term, which two young networks share.
The longer, foreign log won the election and was appended to the sound ones.

**Fix.** The log is put on trial. It is not written, applied or counted until it has been compared with the other holders' logs, by the hashes of
the last 32 entries that both have. It passes if at least as many logs match as differ, once those who have yet to answer cannot change that.
Comparing was not enough: where the others hold no mail, a longer foreign log looks like the one good copy beside old disks. So the member also
checks that the log's mail belongs in this shard, by this network's salt.

It costs a quarter of a second at that one start, and two new notes. Among nodes of 0.2.0 or 0.3.0, which send no samples, such a log is set aside and refilled.
What is left: a foreign log with no mail, or in a network of one shard, passes if the other members' logs hold no mail either and agree with it as far as they go.

**Tests.** `a_longer_log_of_another_network_is_set_aside_though_its_terms_agree` and `where_the_others_have_nothing_to_compare_…`, in `swarmpost-replica`.
`a_migrated_log_and_tombstone_name_their_holder` now starts all five members, since one alone no longer names its log.

## A foreign log with no mail

Its script failed 1 run of 13, with one shard stranded beside four sound disks. Another term at the same index counted only below both logs' commit indexes, and stored ones lag.
So a foreign log with no mail and a later term passed, and was the best log. In the replica's own test it won the election, and replaced the saved message.

Now a log in which the member finds no mail is judged by its terms, committed or not. One that ends in an entry which the other also has counts as matching, so that two foreign logs cannot outvote three sound empty ones.
A sound log with no mail, which ends in a deposed leader's entry, may be set aside and refilled. With a foreign network of one mailbox, 2 runs of 12 failed before, and none of 20 after.
`a_log_without_mail_is_judged_by_its_terms` fails without the change.
