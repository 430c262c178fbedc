# N1102: while hundreds of nodes are silently dead, relays are slow to link to a member that restarts

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** With 600 nodes dark, a rolling restart of a sound swarm held a send for 4.4 to 7.0 s, in three runs of three. No send failed. When the dead nodes' ports refused connections, the longest took 0.2 s.

**Cause**, by reading. A node makes 128 dials at once to peers that nothing is waiting for, in one queue, and one to a silent address takes 3 s. A restarted member waits its turn behind the dead.

**Fix.** The queue is there to spread handshakes, and a silent address makes none. So a dial gives up its turn after 250 ms without an answer, and goes on waiting outside it. The longest send then took 0.1 s.
Putting peers that were up lately first would not have helped a member that had been off for a minute. A frozen process, whose host still accepts connections, keeps its turn for 10 s.

**Test.** `regressions/record/dark_site_delays_links`.
