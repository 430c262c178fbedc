# The simulator

## The problem

Real processes show what clients were told, but not what was on each disk at that moment, and a failure among them does not repeat.
An earlier model of the recovery rules had some weakened variants fail only once in 700,000 runs, and it did not cover the code.

## Options

Figures for the first two are from an earlier study. Only the third was built.

| option | for | against |
|---|---|---|
| turmoil, around the tokio node | runs the drivers too | no failed fsyncs, no wrong clocks; replays only with libc's clock and randomness replaced; 0.85 s of CPU for a minute of five Raft nodes |
| madsim | the same | its power failure is an empty stub |
| our own queue of events, around the services | every fault; about 0.1 s of CPU for 18 s of a dozen nodes and their workers | the drivers need other tests |

Onions and signatures are real, and take about a third of the CPU. Stubs would have been a second code path. HPKE draws its own
ephemeral keys, so sealed bytes differ between runs; no decision depends on them, and a test compares whole runs by their timing.

An acknowledgment is sealed, so the simulator cannot see one leave a member. Instead every reply frame travels with a picture of
all storage disks at the moment it left. When a worker opens the frame and finds "saved", the logs in that picture are opened as
after a power cut. Searching the files for the ID would have been cheaper, but would count an entry that had been overridden.

Heartbeats make 14 days too long to run, so days pass in leaps that move both clocks, like a suspension of the whole fleet. Moving
only the wall clocks would make a clock reading taken just before the leap look like a cause of early expiry.

## What it found

None of the first finds lost or reordered mail; [later ones](#a-million-seeds) could have. Seed numbers are those of the day; any change to the code reshuffles them.

| seen in | fault | cause |
|---|---|---|
| 35 of the first 64 seeds | a leader panicked | a copy marked its member's progress with the largest index, and the Raft library added one to it |
| 24 of 6,000 (231, 491) | expiry stalled for a minute after a change of leader | chores that could not be done yet were not tried again until the next round |
| 3 of 6,000 (1730, 1817, 4457) | a node spun on a core | the directory node that it reported to left the roster, and a deadline in the past stayed set |
| 2 of 6,000 (2500, 5242) | an attachment was never saved, with a retention of seconds | its parts were sent again at once, but the head waited out a long back-off, by when they had expired again |

## What was wrong with the simulator

- **Random faults hardly tested the suspect rule.** With the rule removed, 1 seed in 300 failed, and with the watermark check
  removed, none. Loss needs a bare majority, a bad disk among them and the right partition, all at once. Adding that as one fault, the
  ambush, raised those to 52 and 12.
- **Three directed tests passed without their safeguard.** Three tombstones mistaken for empty disks are refused by the suspect rule
  anyway, so the schedule needed two tombstones and a member that slept through the move. A read that a suspect had wrongly confirmed
  showed only on the second fetch. The test of old votes depended on which member campaigned first.
- **Four false alarms.** The final audit assumed that a settled shard stays put, but the planner may move one for load at any time; it
  now follows the swarm. A node that finished stopping after the faults had ended was left off. Frames that a partition held back
  outlived their sender's power. And seed 10937 counted two copies where there were three: a bit that the simulator had flipped in an
  earlier batch made the third log end before the message. The count now also looks at that disk with the flips undone.
- **Threads fought over SQLite's allocator lock.** Turning off its memory statistics took 400 seeds from 81 to 53 s of CPU, in one
  run each on a busy machine.

Some safeguards are still caught only by their directed tests. `docs/testing/simulator.md` has the table, and the figures of the long run.

## A second full run

After the last changes to replication and moves, the same 100,000 seeds failed once. In seed 64179 a node was destroyed and declared lost, and
then its last report arrived, two seconds late. The directory took that for its return, so the swarm stayed a member short until `replace_after`
ran out again. No mail was at risk, but a swarm that was waiting for that declaration would have gone on waiting. A lost node now returns only
by reporting a version of the network in which it is lost. Twenty thousand other seeds had passed on nearly the same code.

## A million seeds

Unreadable sectors were added as a fault, and the code moved on. Then 4 of the same 100,000 seeds failed, and the worst of them needed none of the
new faults. Any change reshuffles the seeds, so one passing run is one sample, and a bug that shows once in 100,000 slips through a third of the time.
The next 800,000 seeds found two more bugs, and 285,000 after those one more.

| seeds | what happened | cause | fix |
|---|---|---|---|
| 43922 | **a deposed leader committed over saved entries** | two members had retired and left the map, so it counted them as the two bad disks. The real ones were two rolled-back members that followed it | a member that the map shows to have left counts only while it is current |
| 35982, 92113 | **a copy took overridden entries for committed**, and halted when it met the leader's | a bad sector cut the log short of an overriding segment, and the commit index came from the base, which was written later | the commit index comes from the last state that is kept |
| 58544 | mail came over two minutes late | after a long outage the worker waited half a minute for each of six damaged indexes | the first seven such refusals are retried within 3 s |
| 560045 and three more | a worker got a reply that it could not open | a restarted relay numbered its circuits from 1 again, and met a reply queued for its last process | numbers start at random |
| 534088 | a shard was stranded | the directory said "settled" between drafting a plan and committing it, so the simulator began new faults with two disks still bad | a draft counts as unsettled |
| 1167267 | a copy stayed behind for good | damage hid the entries that named the present members, so it asked only departed nodes for repairs | it also asks its leader and the map's holders |

Seed 534088 looked like a fault of the simulator, and could have been hidden there. But `network status --wait` gave an operator the same wrong answer.

For the first, refusing every lost voter under an older configuration was simpler. It would strand a joint configuration whose ending only a
wiped leader knew of, so outgoing voters are exempt: the new half must suffice as well, and that is the map's own.

**Each safety bug had siblings that 900,000 further seeds did not show.** A review that asked only "how else could this happen?" found them in minutes:

- Former members that were emptied or restored, and not lost, used up the same allowance. That takes four bad disks in the fleet, and the simulator allows two.
- A deleted overriding segment, with the next one's opening damaged, brought old entries back with no cut at all. A random test of the log alone, with pairs of
  harms, met it twice in 20,000 seeds, and not in 500,000 after the fix. The simulator never deletes a file.

One sibling stays, as a stated limit. If every old member has missed the map as well, nothing tells them that the move happened. The directory is always in that position,
since its own configuration's index is in no map.


## Clones, foreign disks and restores

All those seeds passed on code that a copied folder, a trial's backup or three wrong clocks made lose mail. The simulator had only the faults that the design had thought of.
With the new ones added, 92 of 400 seeds failed just before seats and logs' identities came in.

**A clone** could have been a node with another address, found through the roster as a real one is. But then the seeds would test the rule that picks between two processes, and
safety must hold when peers pick differently. So a clone is a second machine under the same number, and a table says which of the two each peer talks to. It changes at random.
For the same reason a foreign folder is put straight under the logic, past the check on its owner, which a partial copy gets past too.

**An accepted loss** breaks the ledger's one order. It is told to forget the order, and to go on owing only what every survivor's disk holds. A member that has not heard of the loss may still serve
old pages, which the first version took for a fault. They are harmless, since the reader's cursor is refused later, so they are passed over unless they claim the end.

What it then found in the fixes. Seed numbers are those of the commit.

| commit, seeds | what happened | cause | fix |
|---|---|---|---|
| 80eda2e, 7692 | **two leaders of one shard, for good** | a lost member came back 12 ms after `accept-loss`. It and a survivor each won their own search for the best log, and each grew to five voters | the directory names one founder, in the map |
| 80eda2e, 5343 | a shard was stranded with no way back | a repeated `accept-loss` was signed after the first new history had taken mail and moved | a repeat changes nothing while the founder can work |
| a1e3097, 444, 6407, 8769 | **a bad log spread to a good member** | everything was restored, and later one node got a newer backup. Both futures had used the same terms, so different entries passed for a match | a candidate that is not current skips a random number of terms |
| a1e3097, 277 | a node was never ready again | the same, but it was a member only by its own log, so no leader spoke to it | holders tell an asker that it has diverged |
| 5ea7b21, 126261 and three more | the same, in a shard that had taken little mail | the holders' logs were too short to see the difference | the asker checks their answers too |
| 5ea7b21, 117374, 196781 | a member was never refilled | the later backup held a tombstone | a holder that never had that configuration says so, and a leader proves it by committing an entry |
| 5ea7b21, 153762 | a shard stayed stranded after `accept-loss` | a repeat came while the founder was reopening its log, and chose another, whose copy had just been set aside | a repeat is refused while a copy is opening |
| before a1e3097, 160 | a directory node exited | its diverged log was set aside, and it applied the new one to the old state | it forgets what it read |
| 80eda2e, 15939 | a member panicked at each start | a backup was copied over a later log, and two segments had one number | such a log is refused |
| before 6751884, 3 of 5,000 | a copy counted as current with its files gone | they were deleted just before a new segment began, and only the last segment was checked | it is checked before it is closed too |

Those about the lost future came from one line: backups that are taken in a disaster go into the pool that later faults restore from.
Each fix left a sibling, so whole restores were made eighteen times as likely for a few thousand seeds at a time. That found in minutes what took 100,000 ordinary seeds.

One sibling stays. If the others reboot before a leader has disproved such a tombstone, and their logs end before it, they wait (1 of 6,000 seeds that nearly all had a disaster).
They see just what three rolled-back members see beside a true tombstone, which is the case that tombstones are for. Recording the map's history in a tombstone might tell the two apart, but not if the backups were taken during a move.

Of about 75,000 seeds at cd983f2, that one showed once more (226318), with two others:

- **260054: the directory's log forked.** One member talked only to the leader's clone, and so missed the replacement of the third. The map said that the third had left, so it counted as a bad disk, and the member and the clone
  elected a leader. The good copies were then set aside as diverged. A departed voter now counts so only if the log names every present signer, or after `accept-loss directory`.
- **245610: a shard waited.** Two backups from when a new history had two voters came back together, and one of the other three had rebooted. That is not fixed.

The first fix for the panic refused any two segments with one number. The log's own crash test failed at once: a crash can leave such a pair, past the end.

**False alarms, again.** A new storm began before an idle copy had noticed its deleted files, which made three bad disks. A node that had retired but not yet exited was counted
as a member. A leader that rebuilt its index forgot a whole leap, so mail expired late.

**Five safeguards were at first not shown to be needed**, because the patch missed or the test proved nothing. In one test, a leap had made the leader resign, so the clock in question never stamped anything. In
another, the newer map always reached the directory before it could sign. Building the weakened crates in the usual target folder was a mistake too: cargo then took them for the real ones.

## Seed 5038 at 046eb80

It reported a loss, and the fault was the checker's. A leader that was cut off appended a message which it never committed. The resend was saved as another entry. Those two logs survived, and a broken sector
then took the saved entry, which the operator gave up. The checker had counted the message as held by both. Where a survivor is to be damaged, it now asks that both hold the same entry.

## Later sweeps

Of 255,000 seeds below 310,000 at commit 0c8bcf2, 83 failed. In 52, a loss that was accepted over damage cost mail that a survivor held; those now pass. In 30 a letter was not sent
or not delivered in time; in the two that were read, its writer dialled send guards in vain. In one, a restored swarm waits for the operator to stop the node that it names. The range has not been run again since.
Of seeds 400,000 to 439,999 at commit f7eec8b, two failed: [N990](../../bugs/N990-log-taken-back-is-forgotten.md), a loss, and N764. Both are fixed. Of 80,000 to 85,999, run after those fixes, [one failed](../../bugs/N963-loss-refused-for-good.md), and is fixed too.
Of 600,000 to 628,999 at commit f812c00, 28,500 were run. [One failed](../../checks/seed-605706.md), by a fault of the checker's.
Of 100,002 seeds with groups at commit 9792a99, none failed. Nor did any of 7,300,000 to 7,302,999 at commit 8701b3a.
Of 5,250 seeds from 8,000,000 at commit 44d4769, which draw forks and unnoticed restores, none failed. Nor did 9,001,500 to 9,004,499 at commit c48b6b2.

Of 60 seeds with groups, 26 fail if a removal keeps the key, 14 if an intent can be carried out twice, and 1 if a lost record is not put back.
