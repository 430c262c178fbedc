# N654: backups unpacked over the nodes' folders left a shard dead, and no command helped

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** Every backup was copied over its node's folder, so each log had an old, short segment and then later ones. The shard had a leader, but saved and served nothing. The status was only Degraded, and `accept-loss` was refused.

**Cause.** Every ledger was held up at the hole, and called that catching up. Only a shard without a leader, or with a new history, could give entries up. [K21](K21-damaged-everywhere.md) was the same dead end.

**Fix.** A member whose ledger has waited 10 s for a damaged entry says so, and the shard counts as refusing mail. `accept-loss` then stops the shard, by a new history number with no founder, and goes on as for any stranded one.
Naming the founder at once was rejected: a shard that only cannot be copied is still saving mail, and the founder might lack the last of it. For the same reason the directory now names no founder while a shard has a working leader.

Cutting the log at the hole was rejected on paper. A segment that damage has shortened looks the same, and all the mail after it would go.

**Cost.** The operator accepts the loss twice, as for any damage. The shard takes no mail until five members are filled again, and its readers are told of a loss. What the later segments hold of the future that was given up is served again.

**Tests.** `a_shard_that_no_member_can_replay_is_out_until_its_damage_is_given_up`, in the simulator's schedules, and `regressions/operator/backup_unpacked_over_the_folder`.
