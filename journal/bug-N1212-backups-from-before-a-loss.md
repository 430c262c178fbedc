# N1212: a swarm whose members go back to before an accepted loss stops, and the status offers no way out

Status: open

**Found by** a tester (a model), who was asked to break the fixes to the core.

**How it showed.** After an accepted loss, three or four members started on backups from before it, and the swarm rebooted. Mail stopped. The status said only that no leader is reporting, and `accept-loss` was refused. With two such members it recovers.

**Cause**, by reading. They set their logs aside, and report that they are catching up, though nobody leads. The directory takes that for hope, and never calls the shard stranded.

**The way out** loses nothing: stop those members, declare them lost, run `accept-loss`, and start them again. No fix was tried.

**Test**, expected to fail: `regressions/operator/backups_from_before_a_loss`.
