# Naming sites blinded a monitor of 0.4.0

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. It got "malformed data", and no step of the upgrade covered it.

**Cause.** A status with sites has a form that 0.4.0 cannot read.

**Fix.** The upgrade's steps now begin with the program on the monitor's machine.

**Why not in the directory.** 0.4.0 and 0.5.0 ask with the same bytes, and 0.4.0 refuses any that follow the status. Leaving the sites out would make a monitor of 0.5.0 call a badly spread network Healthy.

**Cost.** One more step.

**Test.** None in CI, since only the changelog changed.
