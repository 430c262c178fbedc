"""As many new storage nodes as the runbook for a low disk asks for form a swarm, and shards move away. Control: six are admitted."""

from pathlib import Path

from fleet import Machine, found, op, run, settle
from local_network import CONTROL, each, verdict


def shards():
    return {
        line["host"]: line["shards"] for line in run("node", "list", "--json").must().lines("node") if line["shards"]
    }


runbooks = (Path(__file__).parents[2] / "docs/operator/runbooks.md").read_text()
asked = 6 if CONTROL or "admit six or more storage nodes" in runbooks else 5
found(storage=15, settings=("--expect-nodes", 18))
before, later = shards(), [Machine(f"t{n}", "storage") for n in range(asked)]
each(Machine.start, later)
op("network", "admit", *(machine.folder for machine in later)).must()
settle("120s").must()
after = shards()
verdict(any(after[host] < count for host, count in before.items()), f"shards on each node: {before}, and then {after}")
