"""A host is added, given new settings and removed by its line, under mail. No host changes duty, a host that is down can
be skipped, and a backup holds what the guide asks for."""

import hosts
from hosts import Host, expect, refused

import subprocess
import local_network as kit
from flowing import Flow
from local_network import ROOT, verdict

fleet = hosts.smallest()
hosts.write(fleet)
hosts.apply()
flow = Flow()
store, read = fleet[1], fleet[2]

backup = ROOT / "backup"
expect((made := hosts.fleet("backup", backup)).code == 0, made.err)
kept = sorted(key.read_text() for key in backup.glob("directory/*/node.key"))
expect(kept == sorted(host.keys()["directory-1"] for host in fleet if "directory" in host.more), "wrong keys were kept")
expect(backup.stat().st_mode & 0o077 == 0, "others can read the backup")
expect(hosts.fleet("backup", backup).code == 2, "a backup was replaced")
kit.run("network", "set", "--dir", backup, "--retention", "20d", "--timeout", "2m").must()

keeper, folder = fleet[0], "/var/lib/swarmpost/directory-1"
keeper.sh(f"systemctl stop swarmpost@directory-1 && rm -r {folder}")
kit.need(kit.within(120, lambda: not all(node["up"] for node in hosts.listed())), "the node was not missed")
refused(3, "Retiring cannot be undone", fleet)
files = subprocess.check_output(["tar", "c", "-C", backup / f"directory/{keeper.name}.directory-1", "."])
keeper.sh(f"mkdir {folder} && tar x -C {folder} && chown -R swarmpost: {folder}", files)
hosts.apply()

next(backup.glob("directory/*/node.key")).write_text("damaged")
kit.run("network", "set", "--retention", "21d", "--timeout", "2m").must()
stale = hosts.fleet("backup", backup, "--check")
expect(stale.code == 6 and "fact" in stale.err and "the key of the directory node" in stale.err, stale.err)

new = [Host("a", "new-store", "10.0.1.9", "storage"), Host("c", "new-send", "10.0.3.9", "send", ", port = 443")]
new[1].sh("useradd --password '*' ops && echo 'ops ALL = NOPASSWD: ALL' >/etc/sudoers.d/ops")
new[1].more += ', ssh = "ops@10.0.3.9"'
fleet += new
read.duty = "send"
hosts.write([*fleet, Host("b", "new-read", "10.0.2.9", "read")])
refused(2, 'line 6: the host a-read-3 has had the duty \\"read\\"', fleet)
read.duty, store.name = "read", "renamed"
hosts.write(fleet)
refused(2, "line 5: the machine at 10.0.1.2 is the host a-storage-2", fleet)
store.name = "a-storage-2"
hosts.write(fleet)
refused(2, "belongs to a network that the folder", fleet, "--dir", ROOT / "elsewhere")

store.cut_power()
refused(5, "a-storage-2 (line 5): ssh: connect to host 10.0.1.2", fleet)
expect((skipped := hosts.fleet("apply", "--skip", store.name)).code == 0, skipped.err)
store.boot()

read.more, new[0].more = ', public = "10.0.1.103", metrics = true', ", nodes = 2"
read.sh("ip address add 10.0.1.103/16 dev lan")
moved = fleet[4]
moved.sh("ip address add 10.0.2.101/24 dev lan && ip route add 10.0.0.0/17 dev lan src 10.0.2.101")
moved.address = "10.0.2.101"
moved.sh("ip address delete 10.0.2.1/16 dev lan")
hosts.write(fleet)
hosts.apply()
expect('public_address = "10.0.1.103:7400"' in read.sh("cat /var/lib/swarmpost/relay-1/node.toml"), "no new settings")
addresses = {node["address"] for node in hosts.listed() if node["host"] == moved.name}
expect(addresses == {"10.0.2.101:7400", "10.0.2.101:7401"}, f"the moved host is at {addresses}")

new[0].more = ""
fleet.remove(store)
hosts.write(fleet)
refused(3, "Retiring cannot be undone", [*fleet, store])
hosts.apply("--yes")
expect(kit.within(120, lambda: not store.processes()), "the retired node runs on")
nodes = [(node["host"], node["duty"] or node["role"]) for node in hosts.listed() if node["role"] != "directory"]
expect(sorted(nodes) == sorted((host.name, host.duty) for host in fleet), f"the roster has {nodes}")

kit.run("node", "evict", "--host", new[1].name, "--yes", "--timeout", "2m").must()
expect("has been evicted" in (planned := hosts.fleet("apply")).err and planned.code == 2, planned.err)
expect(len(new[1].keys()) == 1, "the seized host got a new node")
verdict(True, flow.end())
