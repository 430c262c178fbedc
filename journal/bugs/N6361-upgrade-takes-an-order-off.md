# N6361: the upgrade from 0.7.0 can take a standing order off members' screens

Status: open

**Found by** a tester of the fixes (a model).

**How it showed.** On 0.7.0, a caller gave two orders, and then corrected and closed the first. The second was open. After the upgrade neither was. This came from the fixes of [N6042](N6042-replaced-order-stays-open.md) and [N6055](N6055-two-orders-from-one-caller.md).

**Cause,** from reading. A correction of an earlier call now replaces a later call. `replacement` applies that to what 0.7.0 wrote too, even if the corrected call is closed.

**Fix to try.** Apply the rule only to corrections that were written under it. Passing over every closed call is no cure, since closing an order would then bring back the one that it replaced. No fix has been tried.

**Test.** `regressions/trials/fixes/update_takes_the_standing_order_off` shows it. It needs `SWARMPOST_0_7`.
