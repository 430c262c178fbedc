"""With mail in two sites, the loss of one stops every swarm. Two commands bring them all back, with all saved mail."""

import signal

from fleet import found, op, settle
from local_network import Worker, each, need, verdict, within

directory, relays, storage = found(storage=12, settings=("--expect-nodes", 12))
for site, machines in ("a", storage[:6]), ("b", storage[6:]), ("c", directory + relays):
    op("node", "set-site", site, *(f"--host={machine.name}" for machine in machines)).must()
settle()
sender, *readers = each(lambda _: Worker(), range(9))
need(all(sender.send(reader.address, "before") for reader in readers), "the first messages were not saved")
for machine in storage[:6]:
    machine.switch_off(signal.SIGKILL)
op("node", "declare-lost", "--site", "a").must()
warned = within(30, lambda: "swarm1, swarm2" in op("network", "accept-loss", "all").err)
accepted = op("network", "accept-loss", "all", "--yes", "--json").lines("loss_accepted")
whole = sum(sender.send(reader.address, "after", 60) and reader.fetch() == ["before", "after"] for reader in readers)
verdict(warned and len(accepted) == 2 and whole == len(readers), f"{len(accepted)} swarms, {whole} readers whole")
