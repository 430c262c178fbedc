# N6050: an earlier correction stayed in force if its device's clock was fast

Status: partly fixed

**Found by** the tester of losses (a model).

**How it showed.** A laptop that was an hour fast corrected an order. A minute later the phone, which had not synced, corrected it again. Members kept the laptop's words.

**Cause.** A version is its device's time, or one more than the last that it knew.

**Fix.** As for timers, a device that has peers dates its order by the network's clock, with its next read of the list. Once it has also read the group, it posts the later words again if a wrong clock has put the earlier ones on top. Either device can find that, so it also holds when the fast device's order waited for a link. The command now fetches the group before it ends, with or without `--wait`.

**Cost.** An order from a caller with several devices costs a read of the list. Members may have the wrong words until one of the two devices has synced, and are then asked to answer again.

**What was guessed wrong.** Ordering by the swarm's date would let an order that waited offline replace a later one. Dating an order before it leaves would hold it up whenever the caller's own swarm is down.

**What is left.** Clocks still decide within a minute, by courier, and when the earlier order still waited for a link as the later was given on a wrong clock. If both clocks are fast, and the earlier order waits for longer than their error, it can be put on top.

**Test.** `wrong_clocks`, for fast and slow clocks, orders that wait, new calls and closings.
