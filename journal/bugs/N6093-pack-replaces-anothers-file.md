# N6093: `pack` silently replaced another worker's file

Status: fixed

**Found by** the tester who followed public reports (a model).

**How it showed.** Two workers packed to `out/1` on one stick, as the manual's table had each of them do. Both were told to give it to the driver, and only the second's mail travelled.

**Cause.** `pack` checked only that the file in its way was a packed one.

**Fix.** It replaces a sound packed file only if this device packed it, and otherwise exits with 2. The manual gives each worker a number.

**Cost.** A worker who reuses a name that another device had on the last trip must delete that file first.

**Test.** `courier::carrying_goes_on_after_a_cut_…` among the program's tests.
