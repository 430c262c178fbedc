# N1251: a resent file that no longer fitted kept its sender's text out

Status: fixed

**Found by** the tester of the device's fixes (a model).

**How it showed.** A file was read and dropped, and other mail took its room. Its sender sent it again under its `--id`. Their next texts, even urgent ones, were refused, though the mailbox had room for them.

**Cause.** N934's fix. The swarm still had the parts, so it was the head that it refused, and text waits behind a refused head.

**Fix.** While a dropped file would not fit, the swarm asks for its parts and refuses those. Text then overtakes it, as it does any file that is too large.

**Cost.** A request for a dropped file's parts looks them all up.

**Test.** `regressions/device/resend_of_dropped_file_blocks_text`.
