"""Hosts are added, given new settings and addresses, and removed by their lines, under mail."""

import hosts
from hosts import Host, expect, refused

import local_network as kit
from flowing import Flow
from local_network import verdict

fleet = hosts.smallest()
hosts.write(fleet)
hosts.apply()
flow = Flow()
store, read = fleet[1], fleet[2]

new = [Host("a", "new-store", "10.0.1.9", "storage"), Host("c", "new-send", "10.0.3.9", "send", ", port = 443")]
new[1].sh("useradd --password '*' ops && echo 'ops ALL = NOPASSWD: ALL' >/etc/sudoers.d/ops")
new[1].more += ', ssh = "ops@10.0.3.9"'
fleet += new
hosts.write(fleet)
hosts.apply()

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

verdict(True, flow.end())
