"""A network on three sites, and the ways in which its nodes fail."""

import itertools
import shutil
import time
from contextlib import contextmanager
from signal import SIGCONT, SIGSTOP

from cluster import ROUTER, WORKER_IP, Cluster, both_ways, dropping, now
from users import MARKER, until

SITES = ["north", "south", "west"]


class Fleet(Cluster):
    def __init__(self, root, record, draw):
        super().__init__(root, record, "debug")
        self.draw, self.sites = draw, itertools.cycle(SITES)

    def site(self):
        name = self.draw.choice(SITES)
        return [node for node in self.nodes if node.site == name]

    @contextmanager
    def failing(self, how, nodes, seconds=10):
        began = now()
        print(f"{began:7.1f} {how}: {' '.join(node.name for node in nodes)}", flush=True)
        others = [node.machine for node in self.nodes if node not in nodes] + [ROUTER]
        for node in nodes if how != "cut" else ():
            node.signal(SIGSTOP) if how == "pause" else node.stop()
        with dropping(both_ways([node.machine for node in nodes], others) if how == "cut" else []):
            yield
            time.sleep(seconds)
        for node in nodes if how != "cut" else ():
            if how in ("power", "burn"):
                shutil.rmtree(node.runtime, ignore_errors=True)
            if how == "burn":
                shutil.rmtree(node.folder / "data", ignore_errors=True)
            node.signal(SIGCONT) if how == "pause" else node.start()
        self.record("fault", how=how, nodes=[node.name for node in nodes], t0=began, t1=now())

    def heal(self):
        assert self.settle(240), "the network did not heal"
        time.sleep(4)

    def lose_swarm(self, members):
        began = now()
        with self.failing("burn", members, 3):
            pass
        until(lambda: self.operate("network", "accept-loss", "all", "--yes")[0] == 0, "the loss is accepted")
        self.heal()
        self.record("loss", t0=began, t1=now())

    def search(self, secrets):
        """Stops every node, and notes which of these it has kept, or a worker's network address, or a text."""
        for node in self.nodes:
            node.stop()
            data = b"".join(path.read_bytes() for path in [node.log, *node.folder.rglob("*")] if path.is_file())
            leaks = [secret for secret in (WORKER_IP, MARKER, *secrets) if secret.encode() in data]
            self.record("node", node=node.name, leaks=leaks, panicked=b"panicked" in node.log.read_bytes())
