# Room for a longer retention

**The problem.** In a shutdown the operator raises the retention, and the disks then fill over weeks. A full disk evicts nothing, so the price of too much is that swarms refuse everybody's new mail.

**The rule.** Each node reports its disk's free space, and the directory adds up the copies of all nodes on that disk. The command scales the fullest disk's mail to the new retention. It needs no new request, and nodes that share a disk each give the same answer.

| Option | Why not |
|---|---|
| Warn, and go ahead | A script does not read warnings |
| Always ask for `--yes` | 0.6.0's manual raises the retention without it, before every upgrade |
| Scale by the present retention | 14 to 100 days and then to 200 looks like a doubling, while the disks hold 14 days. The operator's facts have each change's date, so the command scales by how far back the mail can go |
| Scale by the network's age too | One file in a network's first minute would forbid any raise |
| Have members report their oldest mail's age | It is exact, but changes every report for one rare command |

Two cases are let through. A disk with under 16 MB may hold only the logs' own records, which a raise from seconds to weeks would multiply by 100,000. And going back to a retention that was in force within a day is not checked, since the disks may not have deleted yet, and would seem to fill 336 times too fast after an hour's retention.
Both were found by reading the scripts that raise it, and not by a failure.

**Not known.** The estimate was checked on one file of 20 MB and disks of 200 MB, one for each node. No fleet has been watched through a raise.
