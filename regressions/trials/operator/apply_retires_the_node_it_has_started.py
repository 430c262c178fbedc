"""A directory node's `node.toml` is lost, and its key and data are not. `fleet apply` says that it will add a node there
and retire the old one, and is given `--yes`. If it then exits with 0, the fleet must be as the file has it: the host has a
directory node, and no change is left (FL2, FL5). Control: the whole folder is lost."""

from fleet_kit import NODES, apply, create, error, hosts

from local_network import CONTROL, need, verdict, within

fleet = hosts.smallest()
fleet[1].more += ", directory = true"
create(fleet)
host = fleet[1]

host.sh(f"systemctl stop swarmpost@directory-1 && rm -r {NODES}/directory-1{'' if CONTROL else '/node.toml'}")
need(
    within(90, lambda: (host.name, False) in [(node["host"], node["up"]) for node in hosts.listed()]), "it is still up"
)
applied = apply("--yes", "--wait", "60s")
there = sorted(node["role"] for node in hosts.listed() if node["host"] == host.name)
if applied.code:
    verdict("directory" in there, f"apply exits with {applied.code}, and the host has {there}: {error(applied)}")
left = [change["text"] for change in hosts.changes()]
verdict(
    there == ["directory", "storage"] and not left, f"apply exits with 0; the host has {there}; still to do: {left}"
)
