# N1122: after all relays have hung, a waiting send sits out minutes

Status: fixed

**Found by** the tester of links (a model).

**How it showed.** Every relay hung for 15 to 100 s, and woke. A waiting `send --wait` or `sync` then took one to three minutes or more, where 15 s are promised. Relays that were killed and started again held nothing up. A follower's outbox behind a proxy waited as long. Nothing is lost.

**Cause**, by a proxy's record and the code. A hung relay's host answers knocks by TCP, so the device dials it. About 16 such dials in 12 s emptied the budget, reserve and all. The dial after the relays woke then waited for a loan.

**Tried.** On a device that last used QUIC, once seven handshakes in a row had not finished, a dial that no answer by UDP spoke for left the reserve alone.
Over four runs 5 of 28 commands by QUIC were still late, against 4 of 12 in one run before, and a schedule for the simulator passed with or without it. That shows no effect, so it was undone. The late ones were not traced.

**Fix.** The wrong guess was that behind a proxy only a dial shows that a relay has woken. Any bytes do, if the relay's process must answer them. After three unfinished dials the device *rings*: it sends a TLS alert, and waits for the hang-up.
A frozen relay gives that on waking. By arithmetic a new connection to each guard every 3.9 s would cost 1.1 MB an hour, so one stays open for 20 s, and later rings write to it again. That also makes a host that has restarted reset it.
Plain knocks stay for the first rounds, since a ring takes a round trip more and a failover waits for it.

After a hang of 30 s, 87 of 88 commands ended within 3 s, and one `sync` by QUIC had not after 30 s. That one was not traced. The others' traces show twelve dials and an empty income by the time of waking,
and four requests failing in the 50 ms before the relays have found each other, which barred them from the reserve. So a fault now counts as new for 8 s, and a dial to a relay that has woken may use the reserve too. The script has passed once since.

`repeated_hangs_deafen_tcp_follower` also lost its set-up twice in eight runs before that change, when two `sync`s in a row gave up just after a hang. It has passed twice since. A further suspect is that a command
passes a guard over for 20 s if its link ends before the welcome.

**Tests.** `regressions/links/sender_after_hang`, and `floods::a_sender_on_tcp_resumes_…` in the simulator.
