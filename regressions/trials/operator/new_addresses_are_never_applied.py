"""Both read guards' machines get new addresses while they run. The operator corrects their lines and applies the file, as
the operator's guide says. That must take effect, and mail must be fetched again: only the directory's addresses are
excepted (FL11, FL2). Control: only one of the two gets a new address."""

from fleet_kit import apply, create, error, give_address, hosts

import local_network as kit
from local_network import CONTROL, Worker, need, verdict, within

fleet = hosts.smallest()
create(fleet)
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "waiting", 60), "mail does not flow")

moved = [host for host in fleet if host.duty == "read"][: 1 if CONTROL else 2]
for host in moved:
    give_address(host, host.address.rpartition(".")[0] + ".103")
need(within(90, lambda: "cannot be dialled" in kit.run("network", "status").out), "the status never noticed")
hosts.write(fleet)
applied = apply("--wait", "40s")

listed = {node["host"]: node["address"] for node in hosts.listed() if node["role"] == "relay"}
stale = [host.name for host in moved if not listed[host.name].startswith(host.address + ":")]
status = kit.run("network", "status").out.partition(":")[0]
if applied.code or stale:
    verdict(
        False,
        f"apply exits with {applied.code}, {stale} keep their old addresses, the status is {status}: {error(applied)}",
    )
verdict(
    within(60, lambda: reader("sync") and "waiting" in reader.fetch()),
    f"{len(moved)} moved; the reader has {reader.shown}",
)
