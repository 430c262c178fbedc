# N1220: an admin to whom the group was a request invited nobody again after a loss

Status: fixed

**Found by** the tester of the fixes to groups (a model).

**How it showed.** A restored admin vouched, and a member whose lists were both lost never got the group back.

**Cause.** A request's invitations are not sent, but the device noted that they had been. N1143's fix made more groups requests.

**Fix.** The note is taken back while the group is a request, so the invitations go once the admin takes it up, as `group vouch` does. It costs nothing.

**Test.** `vouching::an_admin_who_takes_the_group_up_by_vouching_invites_everybody_again` in the simulator's tests of groups, seen to fail without the fix.
