# A mirror that was briefly full never took a lock

Status: fixed

**Found by** the tester of the record (a model), on real processes.

**How it showed.** Three disks of the mirror were nearly full for 12 s, during a sign-out. After the other swarm burnt, 8 of 8 signed-out devices read new mail.

**Cause.** A refusal counted as a copy, and was remembered for an hour.

**Fix.** A lock counts as kept only if a mirror in another swarm has it, or [the directory](N1803-only-swarms-loss-undoes-sign-out.md). The mirror is [asked again](N2106-full-mirror-stalls-removal.md) too.

**Cost.** Such a sign-out waits for the directory.

**Test.** `a_sign_out_outlives_its_swarm_though_the_mirror_had_no_room_for_it`.
