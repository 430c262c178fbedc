# N13: `delete` destroyed any file with the same bytes

Status: fixed

**Found by** the tester of the device (a model). The tester of the field guide (a model) met the second case.

**How it showed.** A worker edited a form in `downloads`, queued it, and cancelled and deleted that message. Their file was overwritten. Deleting a forward erased the original's copy.

**Cause.** `remove_copies` took equal bytes for proof that the program had written a file for that message.

**Fix.** The table `copies` lists the name, blinded, of each file that `fetch` or `save` made in `downloads`, and the messages that it serves. A file goes only if it is listed for the row, is unchanged, and
serves no message that is kept. Any other with those bytes is named in `staying`, and `erased` is then false. Earlier releases kept no list, so for their received messages the name and the bytes must both match.

**Cost.** One more commit for each file that is written. A copy that the worker has renamed now stays, and is named. So does one whose note was lost to a kill just after the write.

**Tests.** `a_file_goes_only_if_the_program_wrote_it_for_that_message`, and `regressions/device/delete_shreds_own_work`.
