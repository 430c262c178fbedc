# What the redesigns of 0.5.0 left undone

The README lists the known bugs. This lists what was planned and is not built, or is built and not measured.

| area | not built | not measured |
|---|---|---|
| [Custody](../decisions/storage/custody.md) and [healing](../decisions/device/healing.md) | Cover for the resend that first proves a loss. `going_back` and `Compare` stay, since only they report a restore while no sender returns. [Two ways](../decisions/storage/unproved-losses.md) for a post to pass an unproved loss | 5,250, 2,500 and 4,500 new seeds ran, of 200,000. Whether a guard can time a dummy, which skips the fsync. The map's size and a hand-over's time at scale. A post's hand-over has no test |
| [One owner](../decisions/device/one-owner.md) | Windows, whose pipes need a watchdog. A name for a piped file | A caller who is another user. Commands on a million messages ran only on tmpfs, with one conversation |
| [Deliveries](../decisions/device/deliveries.md) | K13. `labels.rs` is as long as it was, and two functions store a message | The two fsyncs that [overwriting free blocks](../decisions/device/free-blocks.md) adds |
| Files | Lepton builds a whole scan in memory, inside its library. Positions in saved e-mail, xz, bzip2 and zstd | No geotagged sample came from Microsoft Office itself |
| [Groups](../decisions/groups/group-merge.md) | K36 and K40, and the rest of K35. The code has 9,250 lines, against a target of 8,000 | 1,100 new seeds ran, of 25,000. One of four reduced runs of the teams' load left a post held |
| [Account state](../decisions/groups/account-state.md) | `Tx::identity()` still hands out all keys | Mirrors cut the room for records to a third. What [waiting for the list](../decisions/groups/shared-blocks.md) costs a catch-up |
| [Sites](../decisions/directory/site-failures.md) | Repair does not yield to mail on the wire. Two failures wait for a person | The lab's `site-fire` since [workers left hampered guards](../decisions/link/hampered-guards.md). In the simulator, a slow site still triples the p99 send wait |
| Links | One state and one prober for each obstacle. K44 to K46 | A relay's pings after losing a peer, at 2,000 nodes. Two flood tests now spend 0.99 MB of their 1 MB |
| [CI](../decisions/testing/ci.md) | Type checks of the single scripts. Other tests still [judge few seeds](../decisions/link/limits-and-luck.md) | The new teeth ran as switches in one build, and not by `teeth/run`. Four mended ones have not run since. `cargo deny`, and the unit under a real systemd. Many new Rust tests were not seen to fail first |

[The check from outside](seams-check.md) lists lesser finds, and what it did not try. The catch-up has not been timed against 0.4.0 outside the simulator.
