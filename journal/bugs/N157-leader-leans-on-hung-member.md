# A leader leaned on a hung member, and three sound ones could not replace it

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** A leader was cut off from two members, and then a third's disk hung. Its shards took no mail.

**Cause.** The hung member kept up its quorum of heartbeats, and those who heard the leader refused trial votes.

**Fix.** A follower whose leader has committed nothing for two seconds campaigns, if those who ask it for trial votes make a majority with it.
Having the leader resign would have ended reads where the two are really dead. The lead then went straight back to the preferred member, so that now waits while a voter seems hung.

**Test.** `three_sound_members_replace_a_leader_that_leans_on_a_hung_one`, in `swarmpost-replica`.
