"""Running hosts are given their sites, and one site then burns: no saved mail is lost, and the commands take --site."""

import signal

from fleet import found, op, settle
from local_network import Worker, each, need, verdict

SITES = "Nairobi", "geneva", "amman"
directory, relays, storage = found(storage=18, relays=9, settings=("--expect-nodes", 18))
sender, *readers = each(lambda _: Worker(), range(13))
need(all(sender.send(reader.address, "before") for reader in readers), "the first messages were not saved")


def kinds() -> set[str]:
    return {finding["kind"] for finding in op("network", "status", "--json").lines("network_status")[0]["findings"]}


def expect(held: object, otherwise: str) -> None:
    if not held:
        verdict(False, otherwise)


# The worst case: each swarm turns out to lie wholly in one site.
swarm_of = {node["host"]: node["swarm"] for node in op("node", "list", "--json").must().lines("node")}
sites = {
    name: [directory[n], *relays[3 * n : 3 * n + 3], *(node for node in storage if swarm_of[node.name] == n + 1)]
    for n, name in enumerate(SITES)
}
expect("sites_unknown" in kinds(), "the status does not say that sites are unknown")
for name, machines in sites.items():
    expect(op("node", "set-site", name, *(f"--host={node.name}" for node in machines)).code == 0, "set-site failed")
expect(settle("120s").code == 0, "the layout was not mended")
expect(not any("site" in kind for kind in kinds()), "the status still warns of sites")
expect(op("node", "ok-to-stop", "--site", "nairobi").code == 0, "one site may not stop")
expect(op("node", "ok-to-stop", "--site", "nairobi", "--site", "amman").code == 6, "two sites may stop")
expect(op("node", "ok-to-stop", "--site", "oslo").code == 2, "an unknown site is accepted")

for machine in sites["Nairobi"]:
    machine.switch_off(signal.SIGKILL)
expect(all(sender.send(reader.address, "after") for reader in readers), "mail stopped with the site")
expect(op("node", "declare-lost", "--site", "nairobi").code == 0, "declare-lost failed")
settle("60s")
expect({"two_sites", "site_stops_mail"} <= kinds(), "the status does not say that only two sites live")
whole = sum(reader.fetch() == ["before", "after"] for reader in readers)
verdict(whole == len(readers), f"{whole} of {len(readers)} readers have both messages")
