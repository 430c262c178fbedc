# N660: a network on new disks could not be started over after `replace-key`

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** One of the first members had been retired, so the network waited for a fifth. `admit` exited 3, since the network knew only the first key, and `start-over` waited for the founding.

**Cause.** As in [N650](N650-restore-elsewhere-before-a-new-key.md), whose fix had left `admit` out on the guess that a new history always comes first.

**Fix.** `admit` tries the folder's earlier keys too.

**Test.** The same as [N659's](N659-start-over-on-new-disks.md), and its script with `--new-key`.
