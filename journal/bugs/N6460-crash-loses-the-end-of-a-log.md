# N6460: a crash lost the end of a log while it was being copied out

Status: fixed

**Found by** a reader of the journal (a model), where it stood as a limit.

**How it showed.** In the simulator. Every node but one was restored, and that one had a saved text whose commit it had not recorded. It was killed just after the new leader had overwritten that text, and the text never came back.

**Cause.** The member started a job to copy the entries out, and overwrote them without waiting for it. A failure of that job was only logged.

**Fix.** The member ignores the append, or the hole, until the copy is fsynced, and then asks the leader to go on. A copy that fails is removed, and tried again after 2 s.

**Cost.** Such a member catches up a few fsyncs later, and not at all while its disk has no room for the copy.

**Test.** `last_copies::a_crash_while_the_end_of_a_log_is_copied_out_…`, which failed without the fix. The test beside it has a full disk, and passed before too.
