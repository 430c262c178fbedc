# A node whose segments could not be read stayed Healthy

Status: partly fixed

**Found by** a tester (a model), in some trials. There is no script.

**How it showed.** Writes worked and reads of segments failed. The node stayed Healthy, and could keep the lead.

**Cause.** Each failed read was taken for one bad sector and repaired from a peer, without end.

**Fix.** After any damage a copy reads its newest entry back at each tick. If new entries go bad three times running, it is reported as failing and declines the lead.
It takes new mail to show, so a node whose shards are all idle is still not named. It was not tried on real processes.

**Test.** `a_leader_whose_new_entries_keep_going_bad_is_failing_and_hands_over`, in `swarmpost-replica`. `open_n9_…` beside it is expected to fail.
