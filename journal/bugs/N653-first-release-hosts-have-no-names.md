# N653: in the upgrade from 0.1.0, `declare-lost --host` denied that the dead host existed

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** The upgrade stops every node, and one directory node did not come back. With no leader, hosts were called `recovered:h1` and so on, and `--host d1` exited 2.

**Cause.** A map of 0.1.0 has no names for hosts. Only the directory's log has, and that takes a leader.

**Fix.** The commands take the names from the cards in `network.toml`. A host that joined later keeps the name that `node list` shows, until there is a leader.

**Tests.** `a_nameless_host_is_called_as_its_first_card_calls_it`, and `regressions/operator/upgrade_with_dead_directory_node`.
