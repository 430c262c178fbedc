# `group join --wait` exited 0 for somebody who had left

Status: fixed

**Found by** the tester of the client (a model). They had left on another device.

**Cause.** A leaver may join to let their last posts go, so having left counted as success.

**Fix.** It counts only if this device was leaving when the command began.

**Test.** `groups/join_succeeds_when_left`.
