"""A fleet has `metrics = true`, and a running storage node's `node.toml` is lost. `fleet apply` must write it again (FL2), and not call
the node's own socket another program's. Control: the fleet has no metrics."""

from fleet_kit import NODES, apply, create, error, hosts

from local_network import CONTROL, verdict

fleet = hosts.smallest()
create(fleet, "expect_nodes = 6\n" + "metrics = true\n" * (not CONTROL))
fleet[1].sh(f"rm {NODES}/storage-1/node.toml")
applied = apply("--wait", "60s")
verdict("another program" not in applied.err, f"apply exits with {applied.code}. {error(applied) * bool(applied.code)}")
