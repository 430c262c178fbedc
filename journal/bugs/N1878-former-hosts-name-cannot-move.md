# A former host's name could not move to another site

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. `admit` advised `set-site`, which said that there was no such host.

**Cause.** `set-site` found hosts through listed nodes, while the roster remembers each host's site for good.

**Fix.** It takes any host that the roster remembers. It also signs its decision if the host is in that site already, since another folder may hold an older one. That part was found by reading, and has no test.

**Cost.** One fact for each `set-site`.

**Test.** `regressions/operator/burnt_hosts_name_cannot_move`, which failed without the fix.
