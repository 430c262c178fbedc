# A member that was behind served mail that was gone

Status: fixed

**Found by** the tester of the core (a model).

**How it showed.** A member that relays reached, but its swarm did not, showed mail 10 s after its `drop`, and at twice the retention.

**Cause.** Only the last page of a fetch waited for proof that the member was not behind.

**Fix.** [Every first page waits](N5-fetch-after-send-misses.md). A swarm without a quorum now serves no mail at all, where it used to send what it had and then fail.
Parts are still served without proof, to a reader who has their head.

**Test.** `a_member_that_is_behind_serves_no_page_of_mail_that_is_gone`, in the simulator's schedules.
