# N3262: an unchecked log that could not be read was deleted

Status: fixed

**Found by** a tester (a model), in the code. A developer (a model) repeated it in the simulator.

**How it showed.** A set-aside log whose name ended in `-unchecked` had both copies of its base damaged. The node deleted it, though its segments may have had the last copy of some mail.

**Cause.** A log that could not be opened counted as one with no lost mail.

**Fix.** It is marked and kept, as any other set-aside log is.

**Cost.** It stays until the operator removes it. No command reads mail out of it.

**Test.** `an_unchecked_log_that_cannot_be_read_is_kept`, which failed before.
