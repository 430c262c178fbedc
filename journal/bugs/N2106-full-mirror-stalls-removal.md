# After seconds of full disks, a removal stayed undone for an hour

Status: fixed

**Found by** the tester of the record (a model), on real processes.

**How it showed.** Two minutes after the mirror had room, the admin's `sync` still exited with 5.

**Cause.** A note that a mirror had refused was offered again only at the hourly survey.

**Fix.** A refusal brings the survey forward to 20 s. A shard whose own disks are full also no longer takes its mirror's copy for a rival; that was reasoned, and has no test.

**Cost.** A mirror that stays full is offered each record that it lacks every 20 s.

**Test.** `a_removal_is_mirrored_soon_after_the_mirrors_disks_have_room_again`.
