# A withdrawal without a letter hid a message that another device had sent

Status: fixed

**Found by** a tester (a model), who checked the fix of [N4483](N4483-repeat-sends-a-withdrawn-alert.md). That fix caused it.

**Cause.** A device that withdraws an unsent message only notes that. If another device had sent the same `--id`, the message then showed as withdrawn, and `withdraw --wait` exited with 0 and sent nothing. The reader kept the words.

**Fix.** The note does not count once the message is known to be saved.

**Test.** `regressions/device/withdrawal_of_anothers_send.py`.
