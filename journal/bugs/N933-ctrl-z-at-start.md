# N933: Ctrl-Z on a command that was starting held up every other

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** A signal in the first 30 ms left the command stopped with SQLite's lock.

**Cause and fix.** It listened for the signal only once its store was open, and opening writes. It now listens first, and stops when the store is open.

**Tests.** `ctrl_z_waits_for_a_command_that_is_opening_its_store`, and `regressions/device/ctrl_z_at_start`.
