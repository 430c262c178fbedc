# N2641: a leave can leave no room for a sign-out note

Status: fixed

**Found by** a reader of the code (a model). A unit test then showed it, with a record that it had filled. It was not run on real processes.

**Cause.** A leave note with keys keeps room for a bare one, and a sign-out note is 31 bytes larger. With no note, nothing holds the posts of members who have not heard.

**Fix.** It keeps room for the larger. **Cost:** a leave within those bytes is bare.

**Test.** `leave_note::tests::a_leave_with_keys_leaves_room_for_a_sign_out`, which failed without the fix.
