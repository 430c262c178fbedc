# N1260: a file that had been read was called refused

Status: fixed

**Found by** the tester of the last fixes (a model).

**How it showed.** A file was read and dropped, and the mailbox filled. Its sender's restored device sent it again under its `--id`, and was told `refused`, which means never stored.

**Cause.** The fixes of N1150 and N1251 refused a renewal that did not fit, and that device had no reason to doubt.

**Fix.** Such a file counts as saved, as it did before.

**Cost.** A device that lacks the file does not get it then (N934).

**Test.** `regressions/device/read_file_called_refused`.
