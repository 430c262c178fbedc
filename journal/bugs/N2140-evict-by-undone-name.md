# Evicting a host by a name that a restore had undone evicted nobody

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. `evict --host` said "Every node there has left already", while the node ran under its earlier name.

**Cause.** The roster remembered the new name, with no node there. By reading, the eviction of a retired node had the same flaw: it fitted only the name that a restored roster gave.

**Fix.** The command is refused, and names the node. A retired node's eviction fits any name that its key has had.

**Not chosen.** Evicting that node unasked. A restore looks like a move back, and an eviction cannot be undone.

**Cost.** A node that really went to another host and back makes that host's eviction ask for numbers.

**Test.** `regressions/operator/every_decision_outlives_every_event`, which failed without the fix. It holds each kind of decision against an upgrade, an older folder, new names and both kinds of restore, and fails for any command or setting that its tables lack.
