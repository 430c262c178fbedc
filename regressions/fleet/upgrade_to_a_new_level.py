"""A network that was made by hand with the last release is taken over by its inventory, and upgraded under mail. Nothing
stops until every host has the program, and a kill among the restarts loses nothing. Control: nothing is killed."""

import hosts
from hosts import FOLDER, expect, refused

import os
import time
from pathlib import Path
import local_network as kit
from flowing import Flow
from local_network import CONTROL, NET, each, need, verdict

NEW, OLD = kit.PROGRAM, str(FOLDER / "last-release")
hosts.call("strip", "-o", OLD, os.environ["SWARMPOST_0_7"])
UNIT = (Path(__file__).parents[2] / "deploy/swarmpost@.service").read_bytes()
fleet = hosts.smallest()


def by_the_old_guide(host: hosts.Host) -> str:
    host.sh("useradd --system swarmpost && install -m 755 /dev/stdin /usr/local/bin/swarmpost", Path(OLD).read_bytes())
    host.sh("cat >/etc/systemd/system/swarmpost@.service", UNIT)
    roles = ["storage" if host.duty == "storage" else "relay"] + ["directory"] * ("directory" in host.more)
    init = "swarmpost node init --dir /var/lib/swarmpost/{} --role {} --address {}:{} --host {} --site {}"
    nodes = zip("ab", roles, (9000, 9010), strict=False)
    return "".join(
        host.sh(init.format(name, role, host.address, port, host.name, host.site)) for name, role, port in nodes
    )


kit.PROGRAM = OLD
kit.run("network", "init", "-", "--expect-nodes", 6, stdin="".join(each(by_the_old_guide, fleet))).must()
START = """cd /var/lib/swarmpost && tee $(ls | sed 's,$,/network.toml,') && chown -R swarmpost: . &&
    systemctl enable --now $(ls | sed s/^/swarmpost@/)"""
each(lambda host: host.sh(START, (NET / "network.toml").read_bytes()), fleet)
need(kit.within(180, lambda: kit.run("network", "status", "--wait", "2m").code == 0), "the old network did not start")
duties = {node["host"]: node["duty"] for node in hosts.listed() if node["duty"]}
for host in fleet:
    host.duty = duties.get(host.name, host.duty)
hosts.write(fleet)
flow = Flow()
keys, first = [host.keys() for host in fleet], [host.processes() for host in fleet]

# From here on the workers have updated too, and what they write waits for the nodes.
kit.PROGRAM = NEW
refused(3, "This is a new level", fleet)
fleet[-1].sh("mkdir -p /usr/local/bin/.swarmpost-part/in-the-way")
refused(1, f"{fleet[-1].name} (line", fleet, "--yes")
fleet[-1].sh("rm -r /usr/local/bin/.swarmpost-part")

began = time.monotonic()
if not CONTROL:
    has_begun = lambda: any(host.processes() != then for host, then in zip(fleet, first, strict=True))  # noqa: E731
    need(hosts.apply_until(has_begun, "--yes", "--at-once", 2), "apply ended before its kill")
expect((applied := hosts.fleet("apply", "--yes")).code == 0, applied.err[-600:])
expect(flow.send(timeout=180), "a send was not saved")
took = time.monotonic() - began
hosts.apply()
expect(keys == [host.keys() for host in fleet], "nodes were made or replaced")
verdict(True, f"mail was saved again {took:.1f} s after the command; {flow.end()}")
