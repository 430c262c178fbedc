# N2640: an admin on 0.5.0 takes a sign-out note away

Status: fixed

**Found by** a reader of the code (a model), and then shown on real processes. After a sign-out, an admin on 0.5.0 renamed the group. The signed-out device read the next post.

**Cause.** That release takes the note for junk. Its next record has no notes, so nothing held the posts.

**Fix.** The note leaves a step that is empty and unsigned. Members' posts wait while such a step is later than the key. An upgraded admin reads every member's lock, and changes the key.
That alone left the script wrong: the key was the same, so the swarm took a post whose author had seen neither record. It now refuses one from before any note.
Having the swarm refuse the admin's record was weighed, but it would also refuse that admin's removals.

**Cost.** With an altered program, a junk note now holds posts too, once such an admin has changed the group.

**Left.** If that admin's change is a removal, it seals a new key to the signed-out device. The record then looks the same to a member as one that has followed the move, since only admins can open a leaf's holder. Holding posts in both cases would hold them until the admin upgrades.
Above 200 members, nothing says which release made a record. Both last until the owner or the admin syncs.

**Tests.** `groups/old_admin_takes_sign_out_note_away`, which was wrong without the fix. `groups/old_admins_removal_keeps_thief_in` is expected to fail.

**In 0.7.0.** No program of an earlier release can connect any more, which [ends it](../decisions/directory/one-level.md).
