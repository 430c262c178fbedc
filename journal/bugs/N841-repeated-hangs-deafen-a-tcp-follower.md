# N841: after repeated hangs of its guards, a follower behind a proxy waits 45 s

Status: fixed

**Found by** a tester (a model), who was asked to break the fixes to links.

**How it showed.** All read guards hung for about 10 s, four or five times. Followers over TCP then waited about 45 s for mail, in three runs of three. Before the latest fixes for K29 and N520 they waited 1.8 s, so those caused it. Over QUIC they are prompt.

**Cause.** Two counts slowed a follower's dials to one in 60 s or three minutes, and neither was reset when the old link came back.
One was of handshakes that never finished, which is all that a hung relay shows by TCP. The other took a follower's standing away after four false alarms or useless links.

**Fix.** Whoever is online with push is a follower, until four guards in a row refuse its pass. Its dials are at most 3.9 s apart while it lacks a link and a relay answers.
Over TCP that includes relays that seem frozen. It then keeps a dial open to each of its guards, which goes through when one wakes. A sound link resets the count of handshakes.

The other back-offs were looked at too. Those behind [N962](N962-follower-on-tcp-waits-ever-longer.md), [N764](N764-first-dial-cut-silently.md), [N765](N765-tcp-follower-late-after-restarts.md) and [K29](K29-follower-waits-over-five-seconds.md) are fixed, and [N960](N960-follower-stays-with-a-cut-off-guard.md) is open.

**Cost.** While every relay is frozen, a follower on TCP spends [3.1 MB an hour](N520-loans-pass-the-budget.md). It was 10.8 until most of those dials left QUIC out.

**What failed.** Dialling whoever answered a knock first always chose the same guard, and never the one that had woken.

**Tests.** `its_guards_hang_again_and_again_…` and `one_of_its_hung_guards_returns_…` in the simulator's `reaching::five_seconds`. Without the fix they wait 67 s and over 120 s.
`regressions/links/repeated_hangs_deafen_tcp_follower` shows it on real processes.
