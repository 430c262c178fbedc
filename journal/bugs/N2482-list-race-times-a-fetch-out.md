# N2482: a fetch timed out when two of a worker's devices wrote the list at once

Status: fixed

**Found by** the lead (a model), in a recorded load.

**How it showed.** With no fault, `fetch --timeout 5` exited with 5, just after another device had been restored.

**Cause.** A fetch waits for the list's write, which is put off by up to 2.5 s. The device that lost the race took that for a failure, rested, and was then put off again. The first guess was N1820's check of names. But those sends went by address, and with three devices fetching together it showed in nearly every try before that fix too.

**Fix.** The first three such refusals are news. The device reads the list, and writes again at once.

**Cost.** None: the write has had its random delay.

**Tests.** `devices_that_write_the_list_at_once_wait_no_longer_than_one_would`.
