# N1180: `delete` said `erased` with a copy in a subfolder of `downloads`

Status: fixed

**Found by** a tester (a model), as a lead. A developer working on the device (a model) repeated it on real processes.

**How it showed.** After `save --downloads` into a subfolder of the home's `downloads`, `delete` said `erased` and named nothing, and the file was still there.

**Cause.** Only the top of `downloads` was searched.

**Fix.** Its subfolders are searched too, and no link is followed. The worker has put such a copy there, so it stays, is named in `staying`, and makes `erased` false.

**Cost.** `delete` lists those folders.

**Test.** `a_copy_in_a_subfolder_is_named_and_left_alone`.
