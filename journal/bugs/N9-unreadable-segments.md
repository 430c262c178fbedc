# A node whose segments could not be read stayed Healthy

Status: fixed

**Found by** a tester (a model), in some trials. There is no script.

**How it showed.** Writes worked and reads of segments failed. The node stayed Healthy, and could keep the lead.

**Cause.** Each failed read was taken for one bad sector and repaired from a peer, without end.

**Fix.** After any damage a copy reads its newest entry back at each tick. If new entries go bad three times running, it is reported as failing and declines the lead.
That takes new mail. An idle copy reads its oldest and newest entries at each roll call, and [does not count while it is being mended](K15-unnoticed-bad-disk-counts.md). Once all its entries are in files that it can read, it counts again.
It was not tried on real processes.

**Tests.** `a_leader_whose_new_entries_keep_going_bad_is_failing_and_hands_over` and the two named `an_idle_copy_…`, in `swarmpost-replica`.
