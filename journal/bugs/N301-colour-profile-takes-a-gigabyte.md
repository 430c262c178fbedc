# N301: a PNG's colour profile could take a gigabyte

Status: fixed

**Found by** the tester who tried to break the fix for [N32](N32-picture-costs.md) (a model).

**How it showed.** A 2 MB PNG whose profile unpacks to 480 MiB took 1,293 MiB, by `--photo` and by `--file`.

**Cause.** The decoder was given the whole 512 MiB for its own needs, on top of the picture, and the profile was then copied. The check for an animation gave it no limit at all.

**Fix.** It gets 8 MiB in both places. A larger profile is passed over.

**Test.** `swarmpost-pack/tests/costs.rs`, which failed before the fix.
