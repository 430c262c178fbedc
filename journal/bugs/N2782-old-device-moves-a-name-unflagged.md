# N2782: a name that a newly added device on 0.5.0 moved raised no flag

Status: fixed, since [a name is written once](../decisions/device/a-name-is-written-once.md). The checks below are gone.

**Found by** the tester of the workers' fixes (a model). [N2661](N2661-check-of-names-shows-the-sender.md)'s fix caused it.

**How it showed.** The phone had not heard of that device, so it trusted the flag, and wrote to the former owner. The laptop had read the move.

**Cause.** Only the device that moved a name raised its flag.

**Fix.** While a device that may raise none is in use, every device that reads a move raises its flag.

**Cost.** A few more writes, for such workers only.

**What is left.** If no upgraded device has synced since the old one was added, nobody can raise the flag. Only a read of the list before each send would show the move, and that is N2661. It is the open part of N1820: the sender has never heard of the device that moved the name. `regressions/device/unheard_old_device_moves_name` is expected to fail.

**Test.** `regressions/device/old_third_device_moves_name_unflagged`.
