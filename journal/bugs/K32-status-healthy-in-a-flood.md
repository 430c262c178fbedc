# The status was Healthy while a flood turned mail away

Status: fixed

**Known** from a trial at 0.1.0, and seen again by the tester of the library (a model) in a loop of drops.

**Cause.** Reports said how copies and disks stood, and nothing of requests that were refused.

**Fix.** Relays and members count what they refuse for want of shared room, in `turned_away_total`. A node where that count keeps rising for 3 s tells the directory, until 10 s pass without a refusal.
`network status` and the monitor are then Degraded, and name the nodes. A link that is only past its own limit, or a mailbox past its quota, does not count.

**Cost.** One new control frame and one new request, both appended, so 0.3.0's nodes and commands work beside them. A directory led by 0.3.0 names nobody.
Nobody can tell a flood from an honest overload, so that is Degraded too. A flood that only slows mail is not shown, nor are refusals that come over 10 s apart.

**Tests.** `regressions/known/k32_flood_fills_disks`, `floods::the_directory_names_a_member_…` in the simulator, and those in the agent's `overload.rs` and in `findings.rs`.
