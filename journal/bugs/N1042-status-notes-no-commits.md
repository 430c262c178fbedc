# N1042: a status with one member off notes no commits

Status: fixed

**Found by** a tester (a model), who was asked to break the fixes to swarms.

**How it showed.** Everything was later restored, and the status was Healthy with 60 saved messages gone, in three runs of three.

**Cause.** A gap in N944's fix. An index was noted only from a shard whose voters were all current. The tester also once read `commits-seen` empty, since the notes were overwritten in place.

**Fix.** [N1043's](N1043-restart-passes-the-noted-commits.md), which needs only a shard's leader to note an entry. Each note is now replaced atomically, under the folder's lock, and a shard's mark never falls.

**Tests.** `the_status_sees_that_one_message_is_gone_…`, in the operator's tests, and `regressions/operator/restore_after_a_member_was_away`.
