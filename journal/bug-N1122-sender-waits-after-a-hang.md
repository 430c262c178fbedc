# N1122: after all relays have hung, a waiting send sits out minutes

Status: partly fixed

**Found by** the tester of links (a model).

**How it showed.** Every relay hung for 15 to 100 s, and woke. A waiting `send --wait` or `sync` then took one to three minutes or more, where 15 s are promised. Relays that were killed and started again held nothing up. Nothing is lost.

**Cause.** A hung relay's host answers knocks by TCP, so the device dials it. About 16 such dials in 12 s emptied the budget, reserve and all. The dial after the relays woke then waited for a loan.

**Fix.** On a device that last used QUIC, once seven handshakes in a row have not finished, a dial that no answer by UDP speaks for leaves the reserve alone. A follower's read link is as it was.
After a hang of 35 s, one command of twelve then took over 25 s, against four of twelve before, on a very busy machine. That one was not traced.

**Cost.** If UDP is newly blocked while seven relays hang, the next is dialled later.

**Open** behind a proxy, where only a dial shows that a relay has woken. One every 12 s would cost about 3 MB an hour, as it does [a follower](bug-N841-repeated-hangs-deafen-a-tcp-follower.md). That was not tried.

**Tests.** `floods::a_waiting_send_goes_soon_after_hung_relays_wake`, in the simulator. `regressions/links/sender_after_hang` is expected to fail.
