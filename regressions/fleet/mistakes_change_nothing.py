"""A changed duty, a wrong name, another operator's folder, a host that is down and one that has been evicted each stop
`fleet apply` before it changes anything."""

import hosts
from hosts import expect, refused

import local_network as kit
from local_network import ROOT, verdict

fleet = hosts.smallest()
hosts.write(fleet)
hosts.apply()
store, read = fleet[1], fleet[2]

read.duty = "send"
hosts.write([*fleet, hosts.Host("b", "new-read", "10.0.2.9", "read")])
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

kit.run("node", "evict", "--host", store.name, "--yes", "--timeout", "2m").must()
keys, planned = store.keys(), hosts.fleet("apply", "--yes")
verdict(planned.code == 2 and "has been evicted" in planned.err and store.keys() == keys, planned.err.strip())
