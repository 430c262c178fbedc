# N2786: a withheld "safe" ended a later call for help

Status: fixed

**Found by** the tester of the fixes to workers' programs (a model), on real processes.

**How it showed.** A phone withheld "safe" from a revoked lead. The worker asked for help again on a laptop. After the reinstatement the phone sent its "safe", and the board kept that.

**Cause.** The laptop took the lead to have the earlier call for help still, and sent nothing.

**Fix** and **cost.** Those of [N2783](N2783-unknowing-safe-ends-later-need.md). That board can say "safe" until the laptop connects, if the phone hears of the reinstatement before it hears from the laptop.

**Test.** `regressions/groups/withheld_safe_ends_later_need`.
