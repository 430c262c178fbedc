# N6018: a plain power cut revived words that were called not sent

Status: fixed

**Found by** the tester of the core (a model), on real processes.

**How it showed.** A swarm of six lost power while only its leader had a message. The sender's other device saved other words under the same `--id`, and the first device was told that its own had failed. The old leader returned and handed them over, so the reader saw both.

**Cause.** The end of a log is handed over after any cold start, since that may have been a restore. The leader checked only the exact ID, and not the label.

**Fix.** If the shard knows of no loss since, the leader passes over mail from a log's end whose label another message has taken.

**Cost.** After a restore that nobody has declared or proved, the same rule passes over a saved message of the last second, if another has since been saved under its label. The two cases look alike to every node.

**Test.** `last_copies::after_a_plain_power_cut_words_that_have_lost_their_label_stay_unsent`, which failed without the fix.
