# N2900: a flag that was lost, or had lapsed, sent mail to a name's former owner

Status: fixed

**Found by** a developer (a model), in the code, and then shown on real processes and in the simulator. [N2661](N2661-check-of-names-shows-the-sender.md)'s fix caused it.

**How it showed.** Laptops moved names, and every node was restored: one swarm from before the moves, and the other from after. Of 48 messages from phones whose list had the move, 14 went to the former owner, with exit 0.
In the simulator the same happened to a phone that had been off for 450 days, and when a flag was lost while the write to the list was still waiting.

**Cause.** A sender took "no flag" for "never raised". [N2840](N2840-lost-flag-is-never-raised-again.md)'s fix raised a flag again only if the list had gone back too.

**Fix.** An absent flag now counts only where that is proof. It takes two rules.

- The sender keeps each shard's epoch, and the time, from before its last read of the list. A flag's answer names its shard's epoch. If that is another, or the read is 90 days old, the list is read.
- The mover raises the flag again once the list has taken the move. So a move that a sender's last read did not show has a flag that is younger than that read.

| option | verdict |
|---|---|
| Read the list if the map shows a loss in the flag's shard | It misses a restore that nobody has declared or proved. A device also ignores maps after one |
| Have the mover renew its flags, and raise them after a loss | The mover may never connect again |
| Read the list whenever any shard begins an epoch | A device that only sends would do so beside a send, though its flag was sound |
| **Go by the epoch in the flag's own answer** | Chosen. Nodes on 0.5.0 already name it |

**Cost.** A second write of each flag. One read of the list before a send, with [its hint](N2661-check-of-names-shows-the-sender.md), if the flag's swarm has had a loss or a cold start since the device last fetched, or if it has not fetched for 90 days. That read covers every other epoch in the map too.
A home's first send by a name after the upgrade does the same, unless it has synced. One new setting, and no new format.

**Not covered.** [N2901](N2901-restore-loses-a-names-move.md). By the code, two more cases remain: a device whose clock stood still for 400 days, and a read that a restored shard answers before it has logged its new epoch.

**Tests.** `flags::` in the simulator's tests of groups. Each of the three was seen to fail without its part of the fix. On real processes: `regressions/groups/flag_is_lost_and_list_is_not`.
