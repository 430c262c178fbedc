# N4141: posts went on though a full record could take no leave

Status: fixed

**Found by** reading the code for K40. The protocol's page had listed it as a limit.

**Fix.** Posts wait while the record has no room for a note, and an admin replaces it. **Cost:** an altered program can so make posts wait, as it could by a false sign-out.

**Test.** `a_note_that_is_no_leave_changes_nothing_…` in `swarmpost-group`.
