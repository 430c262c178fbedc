# N6368: a position that "safe" had ended comes back with a new call for help

Status: open

**Found by** a tester of the fixes (a model).

**How it showed.** A phone asks for help with a position, and later says "safe". A laptop that has missed the "safe" asks for help without details. The board shows the old note and position, under their old time and marked as disputed.

**Cause.** The fix of [N6040](N6040-repeated-need-wipes-the-position.md) repeats the details that stand on the device. The board cannot tell them from new ones.

**Fix.** None yet. Leaving the details to the board alone would lose them after a loss, when only the answer in force goes again. The board could instead move details into a remark if they have the time of a call for help that has ended.

**Test.** `calls_for_help::open_n6368_…`, which is expected to fail.
