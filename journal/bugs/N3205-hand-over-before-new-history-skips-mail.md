# N3205: a member that returned before `new-history` kept the only copy of some mail

Status: fixed

**Found by** a tester (a model), on real processes. The fix of N3040 had missed it.

**How it showed.** A network ran on an old backup and saved a text. All but one member got their later disks back. That member started before `new-history`, offered nothing, and marked its logs as handed over.

**Cause.** Until a restore is declared, mail of an unlisted epoch is judged by its own time, which was the old disks'. It counted as long expired, and no later event reopened the log.

**Fix.** The mark of [N3261](N3261-log-is-not-offered-after-a-second-loss.md) also says whether such mail was passed over. If so, a restore that is declared within a retention has the log offered again. An unchecked log with such mail is kept.

**Cost.** That can revive mail which had really expired, as in N2103. A node that was away for over 90 days of reboots can keep an unchecked log needlessly.

**Test.** `mail_that_old_disks_saved_is_handed_over_though_…` in the simulator, which failed before. The tester's script takes 185 s, and is not kept.
