"""Two evictions from one operator's folder both succeed. Promises: O1, W1. Control: one after the other."""

from fleet import Machine, found, run
from local_network import CONTROL, each, verdict

found()
spare = [Machine(f"x{n}", "storage") for n in range(30)]
run("network", "admit", *(machine.folder for machine in spare)).must()
results = each(lambda machine: run("node", "evict", "--host", machine.name, "--yes"), spare, 1 if CONTROL else 2)
failed = [result.err.splitlines()[-1] for result in results if result.code]
verdict(not failed, f"{len(failed)} of {len(spare)} evictions failed: {failed[:1]}")
