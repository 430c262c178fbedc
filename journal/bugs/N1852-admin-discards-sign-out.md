# An admin threw away word of a sign-out

Status: fixed

**Found by** the tester of groups (a model). A signed-out device read new posts although the admin had synced four times. The admin had been promoted while offline, or was on a restored
device, or had once removed the member from another group.

**Cause.** A stranger's notice counted only if the device administered, at that instant, the one group that it named. Mail is read before the record that makes somebody an admin, and the member may name a past group. The notice is sent once.

**Fix.** The notice counts if its sender is in any group that the device administers. Otherwise the sender is kept, and their lock is read when a record shows them as such a member. Reading the code showed one more way:
the record that promotes a member was opened without the moves that the device knew. It is now opened again.

**Cost.** A setting of up to 1,024 addresses. A stranger's notice makes the device open the rosters of its groups. No message changes.

**Left.** Over 1,024 strangers' notices can push out one that is waiting. The case of the promoted member who knew already has no test.

**Tests.** `groups/new_admin_ignores_sign_out`, `groups/restored_admin_ignores_sign_out` and `groups/past_group_voids_sign_out`, on real processes.
