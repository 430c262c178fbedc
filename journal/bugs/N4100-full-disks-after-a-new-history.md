# N4100: after an election, a swarm with three full disks answered no fetches

Status: fixed

**Found by** the simulator's `a_shard_takes_deposits_that_come_late_though_it_has_no_lock_or_no_room`, which failed on 14 of 40 seeds. It is the case that [N2206](N2206-full-disks-never-settle-locks.md) was to end.

**How it showed.** Three of five disks fill just as the leader takes a message. `new-history` then calls an election, though any election would do. The leader has room, and yet answers every fetch with `NoQuorum`. Nothing is lost, and no signed-out device reads.

**Cause.** The voters did prove the read fresh. But before a poll's last page claims the end, a member asks whether it may lack a notice of a commit, and if so it waits for a read index. A leader that can commit nothing gives none.
The member suspects that when an entry past its ledger is for that mailbox, when more than 64 wait, or when one is no longer in memory. A new leader may drop its inherited entries from memory at its first tick, and so the refused mail of a stranger stopped every fetch.
The test for N2206 asked only for the first proof, and so missed this.

**Fix.** A member awaits no notice while a voter is full and nothing is committed in the present term. Leaders already send every notice at once while a voter is full. The voters' proof is needed as before. With no full disk, nothing changes.

| option | verdict |
|---|---|
| Keep the inherited entries in memory | It leaves the other two triggers, and a restart, and changes every election |
| A leader never lacks a notice | The other member with room would still refuse its readers |
| No wait whenever a voter is full | Wider than needed, since a leader that has committed gives read indexes |
| No wait while a voter is full and the term has no commit | Chosen. 0 of 53 seeds fail |

**Wrong guesses.** The failure's report shows a full member that leads, so full members were made to campaign last. That changed nothing: the full member leads another shard. Nor was an entry in doubt, as in [N1808](N1808-full-disks-stop-reads.md): a majority showed that none was committed.

**Tests.** That test, with four more seeds, and `a_poll_awaits_no_notice_…` in `swarmpost-replica`, one for each trigger.
