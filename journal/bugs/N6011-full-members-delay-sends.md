# N6011: sends wait behind members' full uplinks

Status: open

**Found by** the tester of storms (a model).

**How it showed.** No mailbox was hot, and members had 3 Mbit/s each. The slowest send took 19 s. With 2 Mbit/s and one group it took 34 s. Each was run once.

**Cause.** It has not been traced on real processes. In the simulator, the author's acknowledgments waited behind whole frames of other workers' replies. A text took 7 s there, after the fix of [N6001](N6001-full-middles-serve-nobody.md).

**Fix to try.** Let acknowledgments pass long replies on a member's uplink. Readers that give up and ask again add to the load, so this belongs with [N6005](N6005-hot-swarm-makes-followers-late.md). No fix has been tried.

**Test.** It has no script. [Full links](../decisions/relays/full-links.md) has the simulator's figures.
