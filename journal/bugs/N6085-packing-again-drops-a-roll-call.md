# N6085: packing again took a roll call out of the file

Status: fixed

**Found by** the tester of the courier (a model).

**How it showed.** A coordinator had a post waiting for a private group, and a roll call for `all-staff`. The second `pack` left the roll call out. With two drivers it never went.

**Cause.** Asking for news of revocations put the record of `all-staff` in doubt. A doubt is stored, and holds a group's posts until it is answered. Trying the link for the private post did the same, with no `pack` at all.

**Fix.** The device checks that record by the request that [N6037](N6037-revoked-newcomer-reads-a-post.md) added, which holds no post of that group.

**Guessed wrong.** The first plan was only to keep the courier from raising the doubt. A plain `send` in camp would still have raised it.

**Test.** `courier::posts::a_private_post_that_waits_…`, which failed without the fix.
