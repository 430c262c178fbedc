# N651: after an upgrade from 0.1.0 or 0.2.0, the very same `send --id` can be called a different message

Status: open

**Found by** the tester of the operator's tools (a model).

**How it showed.** 0.2.0 sent `--photo P --id X`. After the upgrade the same command exited 2, and advised another ID, under which the reader would get the photo twice. So did a large text file that had been deleted, or was sent again
from a restored device, and from 0.1.0 any file on such a device. What 0.3.0 sent is known.

**Cause.** All that is left of the first message is its scaled picture, or a digest of its compressed parts, and 0.3.0 changed both scaling and compression. An ID of 0.1.0 says nothing of a file.

**Why it is open.** No fix was built. This release cannot make those bytes again without the old encoders. Taking such a message for the same would call another file saved that was never stored, which is worse than a repeat.

**Tests.** `open_n651_…` in the mail crate is expected to fail. `regressions/operator/resend_after_upgrade_called_different` needs a build of 0.2.0, so CI does not run it.
