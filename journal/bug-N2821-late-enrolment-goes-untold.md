# N2821: outsiders post to a revoked member who enrolled after joining

Status: partly fixed

**Found by** the second tester of groups (a model), in two ways. [N1847](bug-N1847-posts-sealed-to-shut-out-device.md#authors-from-outside)'s fix was incomplete.

**Cause.** The record names a book only once an admin has read that member's lock. A member asked for that only after the book listed them. One who was revoked before their next sync never did.

**Fix.** They ask as soon as their lock names the organisation. **Cost:** admins who turn out to be colleagues get that notice too.

**Left.** An admin who connects only to post does not read the notice. No fix was tried. The one to try is a note on the record, as for a sign-out, which names the book.

**Tests.** `outsiders::so_it_is_for_a_member_who_enrols_after_joining` now has no sync after the admission. `groups/outside_admin_never_hears_of_late_enrolment` showed both ways, and is expected to fail on the second.
