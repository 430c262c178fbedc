"""N1102: while some hundreds of nodes are silently dead, relays take long to link to a member that has restarted.

A rolling restart of a sound swarm, with `ok-to-stop` and `node ready` at each step, then holds up sends and followers.
`--control` has the dead nodes' ports refuse connections, in place of silence.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "load"))
from cluster import PROGRAM, Cluster, Record, dropping, enter_sandbox, new_machine, now  # noqa: E402

DEAD = int(os.environ.get("DEAD", 600))
enter_sandbox()
root = Path(tempfile.mkdtemp(dir="/dev/shm"))
cluster = Cluster(root, Record(root / "record.jsonl"))
cluster.found(3, 9, 5, "--expect-nodes", 5)
site, members = new_machine(), cluster.of("storage")


def make(number):
    folder = root / f"dead{number}"
    address = f"{site.addresses[0]}:{10000 + number}"
    cluster.must("node", "init", "--dir", folder, "--role", "storage", "--host", members[0].host, "--address", address)
    shutil.copy(root / "network.toml", folder)
    with (folder / "node.toml").open("a") as settings:
        settings.write(f'\nruntime = "/dev/shm/dead{number}"\n')
    return folder


def enrol(folder):
    """A node is in the map once it has run. These share a host with a member, so they join no swarm."""
    process = subprocess.Popen([*site.enter, PROGRAM, "node", "run", "--dir", folder], stdout=-1, stderr=-2, text=True)
    any("on the roster" in line for line in process.stdout)
    time.sleep(1.5)
    process.kill(), process.communicate()


def worker(name, *words):
    return cluster.command("--json", "--home", root / name, *words)


with ThreadPoolExecutor(30) as pool:
    folders = list(pool.map(make, range(DEAD)))
    (root / "cards").write_text("\n".join((folder / "card").read_text().strip() for folder in folders))
    cluster.must("network", "admit", root / "cards")
    list(pool.map(enrol, folders))
print(f"{now():.0f} s: {DEAD} nodes have run, and are off", flush=True)
for name in "ab":
    worker(name, "init", "--invite", cluster.invite)
address = json.loads(worker("b", "address").stdout)["address"]
sends, ending = [], threading.Event()


def send():
    while not ending.wait(0.3):
        began = now()
        sends.append((worker("a", "send", address, "text", "--wait", "--timeout", 30).returncode, now() - began))


silence = [(node.machine, f"ip saddr {site.addresses[0]}") for node in cluster.nodes]
with nullcontext() if "--control" in sys.argv else dropping(silence):
    time.sleep(15)
    sender = threading.Thread(target=send)
    sender.start()
    time.sleep(3)
    before = len(sends)
    for node in members * 3:
        cluster.must("node", "ok-to-stop", node.id, "--wait", "30s")
        node.stop(signal.SIGTERM), node.start()
        cluster.must("node", "ready", node.id, "--wait", "30s")
    print(f"{now():.0f} s: restarted", flush=True)
    time.sleep(3)
    ending.set(), sender.join()
if not before or any(code or took > 3 for code, took in sends[:before]):
    print(f"set-up failed: mail did not flow before the restart: {sends[:before]}", flush=True)
    os._exit(2)
longest, failed = max(took for _, took in sends), sum(code != 0 for code, _ in sends)
print(
    f"the longest of {len(sends)} sends took {longest:.1f} s, {sum(t > 4 for _, t in sends)} over 4 s, and {failed} failed",
    flush=True,
)
os._exit(int(longest > 3 or failed > 0))
