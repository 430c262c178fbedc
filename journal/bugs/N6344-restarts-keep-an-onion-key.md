# N6344: a node that keeps restarting never changes its onion key

Status: open

**Found by** the tester of growth (a model).

**How it showed.** A middle was restarted every 59 minutes, and kept its key for 15 days of running. With 61 minutes it changed the key. Rarer restarts stretch a key's life a little past the promised 28 days.

**Cause,** from reading. `maintain`, in `keyring.rs`, first runs an hour after the start. A stop does not record the time since it last ran.

**Fix to try.** Record the age every few minutes and at a clean stop, and rotate at the start if that is due. A key that is worn out by use needs the same check, or its replay record has no bound. No fix has been tried.

**Test.** `regressions/trials/growth/restarted_node_never_changes_its_onion_key` shows it.
