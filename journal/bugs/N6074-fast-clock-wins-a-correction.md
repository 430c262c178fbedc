# N6074: a later correction lost to an earlier one from a fast clock

Status: fixed

**Found by** the tester of letters (a model).

**How it showed.** One device was an hour fast. The other corrected the same message 70 s later, and the reader kept the earlier words.

**Cause.** A version is its author's clock, and the greater stood.

**Fix.** A version that is over a minute later than its saving gives way to one that was written over a minute after that saving, by a clock that was not fast too. See [N6362](N6362-two-fast-clocks.md). Authors date their own revisions by the stub, so they judge as readers do.

**What is left.** A correction from a slow clock looks like one that was written earlier and waited, so it still loses to one that its device had not heard of.

**Test.** `revising::a_later_correction_stands_over_one_from_a_fast_clock`.
