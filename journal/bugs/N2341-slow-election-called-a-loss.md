# N2341: the status takes a slow election for a loss

Status: fixed

**Found by** a test that failed once on a starved machine. In the simulator, five members restarted on disks whose fsyncs took up to 4 or 6 s. In all 16 runs the status said that a loss must be accepted, for up to 43 s of 90. `accept-loss` goes by the same verdict.

**Cause.** A copy called itself stranded after 5 s without a leader, if all voters were in touch. It never asked whether the election was failing, or only slow.

**Fix.** It is not stranded while a candidate that has won its trial is collecting votes, or while its own writes are unsynced. A first guess, with fsyncs of up to 40 s and no restart, showed nothing.

**Cost.** None.

**Test.** `losses::disks_that_are_too_slow_…` in the simulator, whose cases failed without the fix. Whether the starved test failed for just this reason is not known.
