# N2783: an older "safe" ended a later call for help on one board

Status: fixed

**Found by** the tester of the fixes to workers' programs (a model), on real processes.

**How it showed.** A worker asked the lead for help, with a note. Their phone said "safe" offline. They then asked the registrar for help on a laptop. When the phone connected, the lead's board said `safe`.

**Cause.** [N1840](N1840-second-caller-loses-the-position.md)'s fix sent nothing to a caller who already had details, so nothing there outranked that "safe".

**Fix.** Each call for help repeats every other that stands, with that one's own note, position and time.

**Cost.** One more notice for each such caller.

**Test.** `regressions/groups/unknowing_safe_ends_later_need`.
