# N6385: with `node.toml` lost, `fleet apply` takes a node's own port for another program's

Status: open

**Found by** a tester of the fixes (a model).

**How it showed.** A fleet had `metrics = true`, and a running node lost its settings. `apply` exited with 2 for every host, and blamed another program for that node's metrics port. The fix of [N6101](N6101-apply-retires-the-node-it-started.md) missed this case. Before it, `apply` refused for another reason.

**Cause,** from reading. `Survey::parse` makes the lost settings up from the card, which names no metrics port. `check_ports` knows a node's sockets only from those settings.

**Fix to try.** Count the ports that the node's line gives it as its own while it runs. Another program on such a port must still be refused. No fix has been tried.

**Test.** `regressions/trials/fixes/lost_settings_blame_another_program` shows it.
