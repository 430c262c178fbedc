# One level of the protocol

## The problem

Up to 0.6.0 a network was upgraded one node at a time, and devices whenever their owners liked. A feature turned on once every node reported that it had it. Devices had no such rule, so every change had to be one that five earlier releases would pass over.

Eight known issues needed an older program: N1806, N1875, N2640, N2782, N2921, N3220, N3362 and part of N1847. Three others could not be fixed, because the fix changed a format that older devices read: K40, N2821 and N3226.
The source had 49 tests of the level in 33 files. Five notices travelled disguised as welcomes. CI built five old releases, and about 50 scripts started them.

## Options

| Option | Why not, or what it costs |
|---|---|
| Keep mixed networks, for the last release only | Each change still needs a gate and a fallback. An old admin can still undo what a new member relies on, which no gate on nodes prevents |
| Refuse old devices, but roll the nodes | Keeps all of the directory's gates, and the bugs in mid-upgrade (N1875, N3320, N3361 to N3364) |
| **One level; stop, replace, start** | One outage for each new level. 0.6.0 cannot be told why it is refused |

## How a refusal is recognised

A guard of 0.6.0 decodes a hello exactly, and hangs up without a word on anything else. So a hello with one more field would have made an older guard look like a bad link.

| Considered | Result |
|---|---|
| A second frame with the level | The old guard takes it for a second hello, or ends the link before its notice leaves |
| The old hello, and a new kind of welcome | Onions follow the hello at once, so an old swarm would get requests of the new level |
| A new name in the TLS handshake | Workers offer the web's names on purpose, and a browser cannot choose any |
| **The old shape, with the pass inverted** | The old guard finds a wrong pass, carries nothing, and says so. New guards give a bad pass another number, so the old number means "older guard" |

The level took one byte of the hash of a cut update, which keeps 15. A send link's greeting grew by 21 bytes.

A refusal for a later level stops a command, once as many guards have said so as for a bad pass. An older guard is only an obstacle: one straggler must not fail a send that the next guard would take.

Nodes offer the name `sp-level` last. A bare TLS alert would have said that the levels differ, but not which end is behind.

## Stored levels

Each draft of the directory now sets the map's level, so a network of any earlier release has everything on in its first version, even with a node away. Before, one dead node held every feature back until it was lost.

Three checks of the stored level stay, all in the signers' warrants. An old log can end with a change that was committed with no warrant, so the first version after an old map is judged by that map's rules.

## What went wrong on the way

- The members' tests and most of the directory's had run at level 1, with deposits, mirrors and warrants off. The directory's bench signed reports with the key of a node's number, not of its card, and four tests failed or never ended once signatures counted.
- Scripts that had an old program make their data now use 0.6.0. Four needed data that only 0.1.0, 0.2.0 or 0.4.0 could make while running, and were deleted: `k5_leftover_watermarks`, `k5b_foreign_groups_folder`,
  `unchecked_authors_are_told` and `restore_from_before_upgrade_is_told`. The replica's tests of released logs cover the first two.
  Nothing replaces the other two, so the status's finding `claimed_loss`, and the event `unchecked` for a group of 0.2.0, have lost their tests on real processes. The roster's note of a claimed loss is tested on 0.4.0's stored data.
- Some of the scripts that moved to 0.6.0 no longer meet the state that they were written for: a loss that cannot be proved (`restore_from_before_upgrade_leaks_posts`), a record that takes no notes (`leaver_of_old_group_reads_on`, `woken_follower_posts_to_thief`),
  and the lists of 0.2.0 to 0.4.0 (`released_*`, `*restore_of_last_release_*`). They now test the upgrade from 0.6.0. The stored archives could give those states back.

## Lines

| Step | Removed | Added |
|---|---|---|
| Members and replicas | 104 | 64 |
| Links, relays and the refusals, with their page | 233 | 354 |
| Directory, agent and the operator's commands | 754 | 210 |
| Locks that waited for an upgrade | 59 | 18 |
| Scripts and stories | 1,613 | 252 |

**Tests.** `regressions/operator/upgrade_under_load` has a loaded 0.6.0 refused, upgraded and audited. Unit tests hold each refusal's bytes, and the step from every earlier level.
