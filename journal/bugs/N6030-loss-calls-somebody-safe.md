# N6030: after a loss, a board called somebody safe who had asked for help

Status: fixed

**Found by** the tester of losses (a model).

**How it showed.** A member said "safe" on a laptop, and asked for help on a phone. After a loss, the laptop sent its "safe" again, alone.

**Cause.** Replies went again as sealed notices, which their sender cannot open.

**Fix.** A reply's ID carries its sender's seals, so a lost stub shows which call it was for. The device queues the answer in force instead. A device with peers lets a "safe" wait its random time, so that it reads their copies first. [The decision](../decisions/device/lost-answers.md) has the other ways.

**What is left.** A reply that 0.7.0 saved has no seals, and goes again as it was. A later call for help follows it, by the fix of [N6031](N6031-lost-call-for-help-stays-lost.md).

**Test.** `lost_roll_calls::a_laptop_that_said_safe_…`, and that file's seeded story.
