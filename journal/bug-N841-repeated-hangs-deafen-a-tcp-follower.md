# N841: after repeated hangs of its guards, a follower behind a proxy waits 45 s

Status: open

**Found by** a tester (a model), who was asked to break the fixes to links.

**How it showed.** All read guards hung for about 10 s, four or five times. Followers over TCP then waited about 45 s for mail, in three runs of three. Before the latest fixes for K29 and N520 they waited 1.8 s, so those caused it. Over QUIC they are prompt.

**Cause.** Not traced. The tester suspects `unfinished_dials` and `BlindDial` in the engine's `dialler.rs`. No fix has been tried.

**Test.** `regressions/links/repeated_hangs_deafen_tcp_follower` shows it. It takes minutes and has no control, and CI does not run it yet.
