# N1102: while hundreds of nodes are silently dead, relays are slow to link to a member that restarts

Status: open

**Found by** the tester of the record (a model).

**How it showed.** With 600 nodes dark, a rolling restart of a sound swarm held a send for 4.4 to 7.0 s, in three runs of three. No send failed. When the dead nodes' ports refused connections, the longest took 0.2 s.

**Cause**, by reading. A node makes 128 dials at once to peers that nothing is waiting for, in one queue, and one to a silent address takes 3 s. A restarted member waits its turn behind the dead.

**No fix was tried.** Peers that were up lately could go first.

**Test**, expected to fail: `regressions/record/dark_site_delays_links`.
