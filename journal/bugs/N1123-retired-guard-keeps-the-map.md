# N1123: followers wait nine seconds when their read guards are replaced

Status: fixed

**Found by** the tester of links (a model), following the runbook that N949's fix had brought.

**How it showed.** A middle and new read guards were admitted, and the old guards retired at once. Every follower over QUIC then waited about 9 s for mail, and one 19 s. Nothing was lost.

**Cause.** A guard holds a map back for up to 10 s after the last. A retired guard leaves after 3 s, so its followers had not been sent the map that replaces it.

**Fix.** A guard that stops sends that map before it sends workers away. It costs nothing.

**Tests.** `a_guard_that_stops_first_sends_the_map_…` in `swarmpost-relay`. `regressions/links/replaced_guards_deafen_follower` showed 9 s without the fix, and no wait with it.
