# N6362: with two fast clocks, an earlier correction beat a later one

Status: fixed, and never released

**Found by** the tester of fixes (a model).

**How it showed.** Both devices were an hour fast. The earlier correction was saved late, and stood.

**Cause.** The first fix of [N6074](N6074-fast-clock-wins-a-correction.md) took a fast rival's saving for its time of writing.

**Fix.** A rival counts only if its own version is not later than its saving.

**What is left.** A rival that waited for longer than its clock is fast looks like one from a right clock, and stands.

**Test.** `revising::of_two_equally_fast_clocks_the_later_correction_stands`.
