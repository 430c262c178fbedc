# Two leftover watermarks of 0.1.0 lost mail

Status: fixed

**Found by** the manual's own caveat. The tester of known bugs (a model) showed it on real processes.

**How it showed.** Two members started on backups, with the runtime folders left from then. With two that had been away they elected a leader, without the only good copy.

**Cause.** A watermark of 0.1.0 counted as the note of a clean stop. A note is spent by the next seat, but 0.1.0 had no seats, so nothing spent these.

**Fix.** They are passed over, and their copies are suspects. The first start after 0.1.0 therefore needs all five members of a swarm, or the missing declared lost. It needed four.

**Test.** `released_watermarks_may_be_leftovers_so_four_members_wait_for_the_fifth`, in `swarmpost-replica`. It replaces the test that had four serve.
