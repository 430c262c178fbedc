# One later disk that had been through `accept-loss` undid a restore

Status: fixed

**Found by** the tester of the core (a model).

**How it showed.** After a restore of everything and `new-history`, one member started on its disk from before the restore. The four sound members set all their logs aside, and the `accept-loss` that the status advised lost all mail since the restore.

**Cause.** A copy gave way to any known peer with a higher history number, though the map did not name that history. Reading found the same in the directory, which adopted the history of one member that was its only voter.

**Fix.** A shard's copy gives way only to a history that its map names, and no empty member is filled from another. The later copy sets itself aside once most holders have spoken from the map's history.
The directory believes in a history that it does not know only if most holders report it. The directory's own log has no map above it, and is as before.

**Cost.** After `accept-loss`, a survivor is refilled only once it has the map.

**Tests.** `a_disk_from_a_loss_that_was_accepted_only_in_a_lost_future_costs_no_mail`, in the simulator's schedules, and `regressions/operator/later_disk_undoes_restore`.
