# N2902: `sync` exited with 0 though a name's move was on no swarm

Status: fixed

**Found by** a tester (a model), who saw it once. A developer (a model) repeated it on real processes.

**How it showed.** With one swarm of two down, 16 laptops each gave "Driver" to somebody else, and 9 of their syncs exited with 0. Once the swarm was back, 3 of those workers' phones wrote to the former driver.

**Cause.** For a worker without groups the list was optional, so that they never waited for a second swarm. [N2781](N2781-name-moves-before-its-flag.md)'s fix waits for a flag, but none is owed until the list has been read.

**Fix.** While the list lacks a name's move, and the worker has other devices, a sync waits for the list. If the list or the flag is refused, it exits with 4 and says what the other devices may do.

**Cost.** That sync exits with 5 while the list's swarm is down. Its mail still moves, and `fetch` does not wait. A new contact, a block or a timer still waits for nothing.

**Test.** `regressions/groups/sync_hides_unlisted_move`. The exit with 4 has none.

## Two leads beside it

- `sign-out` can exit with 5 after it has printed `signed_out`. By the code, it goes on to move the list and to tell contacts and groups, and one of those swarms did not answer. The code is true: the sign-out is not complete until they have, and the next sync does the rest.
- `contact block Bob` exits with 2 after another device has renamed Bob. Nothing is changed, and a device that had synced first gives the same code, since nobody has that name.
