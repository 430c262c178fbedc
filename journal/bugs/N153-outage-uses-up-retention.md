# An outage used up the retention at a member that stayed on

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** Four of five members were off for longer than the retention. On their return, mail that had been served for 4 s of its 40 expired.

**Cause.** The survivor's clock for the shard ran on without a quorum.

**Fix.** It stops while the member sees no quorum. A member that was cut off, and then leads, expires mail later by as much, until the next stamp.

A member that was itself paused still counted the pause, which was [fixed later](N212-pause-uses-up-retention.md).

**Test.** `time_without_a_quorum_does_not_count_against_mail_at_a_member_that_stayed_on`, in the simulator's schedules.
