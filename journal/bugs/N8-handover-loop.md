# A leader handed over again and again to an heir that reached no majority

Status: fixed

**Found by** the tester of the core (a model).

**How it showed.** The preferred leader reached only the present one. Every send to that shard waited about 2 s, for as long as the links stayed so.

**Cause.** Nothing told the leader whom its heir could reach, and an invited heir campaigned without looking.

**Fix.** A member that does not hear a majority, or is not heard by it, declines the lead and ignores an invitation. It tells the leader when that changes.

**Test.** `a_leader_keeps_the_lead_from_a_preferred_member_that_reaches_no_majority`, in `swarmpost-replica`.
