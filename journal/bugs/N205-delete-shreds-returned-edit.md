# N205: `delete` still destroyed an edited copy whose bytes had come back

Status: fixed

**Found by** the tester of the device's fixes (a model), in the fix for N13.

**How it showed.** A worker filled in a form where it lay, and sent it. It came back in a group under the same name, and deleting that post overwrote their file.

**Cause.** The list of copies went by name alone. `fetch` found the same bytes under a listed name, and took the file for its own.

**Fix.** A copy is listed by its name and a hash of what was written, so an edited one is not in the list.

**Cost.** Each copy is read back once.

**Tests.** `a_copy_that_was_edited_stays_when_the_same_bytes_come_back_under_its_name`, and `delete_shreds_returned_edit`.
