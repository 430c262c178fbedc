# N6100: `fleet apply` never restarted hosts whose addresses had changed

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** Both read guards' machines got new addresses. With the lines corrected, `apply` restarted neither, and told the operator to run it again.

**Cause.** Every restart needed the directory's leave, which is refused while a duty or a swarm is short. Here the shortage was those very nodes.

**Fix.** A host that has left its address, and cannot be dialled, restarts without that leave. Such hosts go one at a time, each once the last can be dialled.

**Cost.** A member that cannot be dialled may still vote over its own connections. If its swarm has no other to spare, mail stops for the seconds of its restart.

**Test.** `trials/operator/new_addresses_are_never_applied`, on real hosts.
