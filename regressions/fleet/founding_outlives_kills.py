"""`fleet apply` is killed at each step of making a network, and a host loses power. Run again, it ends the work with the
same keys, and gives each relay the file's duty. A power cut of every host then needs no command.
Control: nothing is killed."""

import hosts
from hosts import INVENTORY, apply_until, expect, refused

import local_network as kit
from local_network import CONTROL, NET, each, need, verdict
from mail_traffic import Traffic

fleet = hosts.smallest()
fleet[0].more += ", nodes = 2"
hosts.write(fleet)
good = INVENTORY.read_text()
expect(len(hosts.changes()) == len(fleet), "the plan does not name every host")
INVENTORY.write_text(good.replace('duty = "read"', 'duty = "read", ssh = "10.0.1.1"', 1))
refused(2, "line 6: 10.0.1.1 leads to the same machine as line 4", fleet)
expect(not any(host.program() for host in fleet) and not (NET / "operator.key").exists(), "something was made")
INVENTORY.write_text(good)

steps = [
    lambda: any((host.files / "usr/local/bin/.swarmpost-part").exists() for host in fleet),
    lambda: any(host.keys() for host in fleet),
    lambda: (NET / "operator.key").exists(),
    lambda: any(host.processes() for host in fleet),
    lambda: (NET / "facts").exists(),
]
keys: dict[str, dict[str, str]] = {}
kills = 0
for number, step in enumerate([] if CONTROL else steps):
    kills += apply_until(step)
    fleet[number].cut_power()
    fleet[number].boot()
    for host in fleet:
        keys[host.name] = {name: key for name, key in host.keys().items() if key} | keys.get(host.name, {})
need(CONTROL or kills, "apply ended before every kill")
hosts.apply()

expect(all(keys.get(host.name, {}).items() <= host.keys().items() for host in fleet), "a key was replaced")
nodes = [(node["host"], node["duty"] or node["role"]) for node in hosts.listed()]
wanted = [(host.name, host.duty) for host in [fleet[0], *fleet]]
wanted += [(host.name, "directory") for host in fleet if "directory" in host.more]
expect(sorted(nodes) == sorted(wanted), f"the roster has {nodes}")
own = b"".join(path.read_bytes() for path in NET.rglob("*") if path.is_file())
expect(not any(key.strip().encode() in own for host in fleet for key in host.keys().values()), "a key left its host")
running = [host.processes() for host in fleet]
expect(not hosts.apply().lines("change") and running == [host.processes() for host in fleet], "a repeat changed it")

hosts.invite()
traffic = Traffic(4)
expect(traffic.once("before", timeout=120) == 0, "a send was not saved")
each(hosts.Host.cut_power, fleet)
each(hosts.Host.boot, fleet)
expect(traffic.once("after", timeout=180) == 0, f"no mail after a power cut: {kit.run('network', 'status').out}")
missing, doubled = traffic.audit(patience=120)
verdict(not missing and not doubled, f"{kills} kills; {len(nodes)} nodes; {len(missing)} missing, {len(doubled)} twice")
