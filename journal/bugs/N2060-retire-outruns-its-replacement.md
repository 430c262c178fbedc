# `retire` was refused while its replacement was starting

Status: fixed

**Found** by CI, at a load average of some hundreds. A test admitted a storage node, started it, and at once retired another: "that would leave 4 hosts with storage nodes running". Starting the replacement 8 s after its admission gave the same refusal.

**Cause.** The directory held a refusal back only for 5 s from an admission. A slower start, a restart, or a late answer to the roll call counted as a node that is off.

**Fix.** The refusal names the nodes that would count and may only be starting. The command asks again while there are any, up to its `--timeout`. What a retirement needs is unchanged.

**Cost.** If such a node really is off, the refusal comes after the timeout, 20 s by default.

**Test.** `a_retirement_waits_for_a_replacement_that_is_slow_to_start` in `crates/swarmpost/tests/operator.rs`.

**Wrong guess.** That the fix to N2149 had brought it in. The program from before that fix refuses too.
