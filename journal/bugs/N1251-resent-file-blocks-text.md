# N1251: a resent file that no longer fitted kept its sender's text out

Status: fixed

**Found by** the tester of the device's fixes (a model), as N1230.

**How it showed.** A file was read and dropped, and other mail took its room. Its sender sent it again under its `--id`. Their next texts, even urgent ones, were refused, though the mailbox had room for them.

**Cause.** N934's fix. The swarm still had the parts, so it was the head that it refused, and text waits behind a refused head.

**Fix.** A dropped file that does not fit counts as saved, and is not stored again. At first its parts were refused instead, which caused N1260.

**Cost.** A device that lacks the file does not get it then (N934).

**Test.** `regressions/device/resend_of_dropped_file_blocks_text`.
