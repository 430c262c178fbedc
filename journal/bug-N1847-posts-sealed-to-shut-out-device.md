# Posts are sealed to a device that their author knows to be shut out

Status: partly fixed

**Found by** the documents' caveats, and by the tester of groups (a model), who read that an admin's post does not wait for the new key.

**Cause.** Sealing a moved member's leaf anew was a chore that held no post.

**Fix.** For an admin it is now the chore that holds posts, as after a leave. Their posts also wait while the member's lock is being read. **Cost:** a few round trips for an admin's post after each sign-out.
No test isolates that race.

**Left.** Any other member posts under the old key until an admin has changed it. A leaf's holder is sealed for admins, so a member cannot tell whether the key in force is from before a sign-out.
Waiting for the next key was weighed: a member who hears after the admin has acted would wait for ever. The record must say which moves it has followed, which is a change of format that was not built.
Nor was a hold for a revoked member whom the record still lists.

**Test.** `groups/knowing_member_posts_to_thief` is expected to fail.
