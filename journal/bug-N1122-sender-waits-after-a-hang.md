# N1122: after all relays have hung, a waiting send sits out minutes

Status: partly fixed

**Found by** the tester of links (a model).

**How it showed.** Every relay hung for 15 to 100 s, and woke. A waiting `send --wait` or `sync` then took one to three minutes or more, where 15 s are promised. Relays that were killed and started again held nothing up. A follower's outbox behind a proxy waited as long. Nothing is lost.

**Cause**, by a proxy's record and the code. A hung relay's host answers knocks by TCP, so the device dials it. About 16 such dials in 12 s emptied the budget, reserve and all. The dial after the relays woke then waited for a loan.

**Tried.** On a device that last used QUIC, once seven handshakes in a row had not finished, a dial that no answer by UDP spoke for left the reserve alone.
Over four runs 5 of 28 commands by QUIC were still late, against 4 of 12 in one run before, and a schedule for the simulator passed with or without it. That shows no effect, so it was undone. The late ones were not traced.

Behind a proxy only a dial shows that a relay has woken. One every 12 s would cost about 3 MB an hour, as it does a follower. That was not tried.

**Test**, expected to fail: `regressions/links/sender_after_hang`.
