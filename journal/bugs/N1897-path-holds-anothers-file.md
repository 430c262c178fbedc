# N1897: a message's `path` held another sender's file

Status: fixed

**Found by** the tester of field use (a model).

**How it showed.** Two senders sent the same bytes under one name, and a third sent others under it. A program read and removed each file, and found the third file at the second path.

**Cause.** A file of the same name and bytes was reused, so that a `fetch` after a kill leaves no second copy. That also gave two messages one path.

**Fix.** A file is not reused if it was written for another message. The store now notes copies in every folder, and still erases only those in `downloads`.

**Cost.** The same file from two messages is on the disk twice.

**Tests.** `regressions/field/path_holds_another_senders_file`, and `a_file_goes_only_if_the_program_wrote_it_for_that_message`, which used to demand the shared path.
