"""A fetch that begins after a send was saved, and exits 0, has the message, at any member. Here two of five members have
just been cut off from the rest of their swarm, while relays still reach them. Promise: C28. Control: no cut.
It needs `unshare`, `ip` and `nft`, as the audit does."""

import json
import random
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "load"))
from cluster import Cluster, both_ways, dropping, enter_sandbox

ROUNDS, READERS = 8, 8


def main(root: Path) -> int:
    cluster = Cluster(root, lambda kind, **fields: None)
    cluster.found(3, 6, 5, "--expect-nodes", 8)

    def worker(name: object, *words: object) -> list[dict]:
        return [
            json.loads(line) for line in cluster.must("--json", "--home", root / f"home-{name}", *words).splitlines()
        ]

    def fetch(name: int) -> list[str] | None:
        done = cluster.command("--json", "--home", root / f"home-{name}", "fetch", "--timeout", 10)
        return None if done.returncode else [json.loads(line)["text"] for line in done.stdout.splitlines()]

    admin, *readers = (
        worker(name, "init", "--invite", cluster.invite)[0]["address"] for name in ["admin", *range(READERS)]
    )
    for name in range(READERS):
        worker(name, "contact", "add", "admin", admin)
    worker("admin", "group", "create", "team", *readers, "--wait")
    pool, missed, ended = ThreadPoolExecutor(READERS), 0, 0
    for number in range(ROUNDS):
        if not cluster.settle(60):
            raise RuntimeError("the network did not settle")
        members = [node.machine for node in random.sample(cluster.of("storage"), 5)]
        for _ in range(3):
            list(pool.map(fetch, range(READERS)))
        with dropping([] if "--control" in sys.argv else both_ways(members[:2], members[2:])):
            worker("admin", "send", "team", f"post {number}", "--wait")
            for texts in pool.map(fetch, range(READERS)):
                ended += texts is not None
                missed += texts is not None and f"post {number}" not in texts
    print(f"{missed} of {ended} fetches that began after the acknowledgment exited 0 without the post")
    return 1 if missed else 0 if ended else 2


enter_sandbox()
folder = Path(tempfile.mkdtemp())
try:
    code = main(folder)
except Exception:
    traceback.print_exc()
    print("set-up failed")
    code = 2
shutil.rmtree(folder, ignore_errors=True)
sys.exit(code)
