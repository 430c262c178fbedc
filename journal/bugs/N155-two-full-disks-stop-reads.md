# Two full disks and a crash stopped reads

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** Two of five disks had no byte left, and a third member crashed. Reads stopped in the shards that it had led.

**Cause.** The full members can now vote, but a new leader gives no read index until it has committed an entry, and they cannot take the mail before it.

**Fix.** The voters' word needs no leader's commit, but the new leader's own entry spoilt it. While nothing of its term is committed, a voter now names its last entry. The asker counts that if its own log has it,
and nothing up to it concerns the reader. A leader writes no stamp or expiry until its first entry is committed. Counting rounds of heartbeats outside the Raft library was the first idea, but it fails whenever the crash catches a send in flight.

**Cost.** A fetch in that state takes up to 1.3 s. One new note, which makes a node of 0.3.0 drop that frame of readers' notes.

**What cannot be known.** An entry that only the two sound members hold was saved if the crashed one acknowledged it, and may otherwise be replaced. Its mailbox is unreadable until that one returns or there is room. Either answer could be wrong.

**Tests.** `reads_go_on_when_the_leader_dies_beside_two_full_disks`, in the simulator's schedules, and `regressions/known/two_full_disks_stop_reads`.

## The script still failed now and then

New code was suspected (epochs, mirrors, the replay record), wrongly: 0.4.0 failed too. Printing each waiting member's indexes showed two causes.

- **The last commit notice died with the leader.** It waited up to 375 ms for a frame, so mail saved just before the crash fell under "What cannot be known". While a voter is full, notices now leave at once, for up to one more frame to each follower for each commit. A crash between the commit and that frame still has the old result.
- **A full member kept each reader for two seconds,** though it could never catch up. With the worker's back-off, fetches took up to 15 s. It now refuses at once if it lacks the leader's first entry or the read index.

| build | runs, 14 at once on a busy machine | failed | slowest fetch |
|---|---|---|---|
| 0.4.0 | 6 | 2 | over 20 s |
| before | 22 | 6 | over 20 s |
| with both changes, which were not measured apart | 14 | 0 | 3.3 s |

**Tests.** `beside_two_full_disks_the_last_mail_of_a_leader_that_crashes_can_be_read` and `a_full_member_that_is_behind_sends_its_readers_on_at_once`, in the replica.
