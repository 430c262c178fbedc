"""Runs `swarmpost-lab cost depth`, with real workers whose backlogs are spread through the fill and then fetched cold.

Usage: SCRIPT FOLDER_OF_PROGRAMS EMPTY_FOLDER MESSAGES
"""

import json
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROGRAMS, ROOT, MESSAGES = Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3]
READERS, BATCHES, BATCH = 4, 50, 50
SIZES, WEIGHTS = [(40, 400), (1000, 6000), (15_000, 60_000), (120_000, 300_000)], [805, 110, 40, 45]


def run(*words, stdin=""):
    line = [PROGRAMS / "swarmpost", *map(str, words)]
    return subprocess.run(line, input=stdin, capture_output=True, text=True, check=True).stdout


def write_backlog(number):
    sender, reader, draw, sent = ROOT / f"s{number}", ROOT / f"r{number}", random.Random(number), {}
    for home in sender, reader:
        run("--home", home, "init", "--invite", invite)
    address = run("--home", reader, "address").strip()
    run("--home", reader, "contact", "add", "sender", run("--home", sender, "address").strip())
    for _ in range(BATCHES):
        lines = []
        for size in draw.choices(SIZES, WEIGHTS, k=BATCH):
            path = ROOT / f"{number}-{len(sent)}"
            body, is_text = draw.randbytes(draw.randint(*size)), size in SIZES[:2]
            sent[path.name] = body.hex().encode() if is_text else body
            path.write_bytes(sent[path.name])
            content = {"text": body.hex()} if is_text else {"file": str(path)}
            lines.append(json.dumps({"to": address, "id": path.name, **content}))
        run(
            "--home",
            sender,
            "send",
            "--json-lines",
            "--keep-location",
            "--wait",
            "--timeout",
            300,
            stdin="\n".join(lines),
        )
    return sent


def reads():
    """Bytes that the lab's nodes have read from the disk."""
    tasks = Path(f"/proc/{lab.pid}/task").iterdir()
    nodes = [pid for task in tasks for pid in (task / "children").read_text().split()]
    return sum(int(Path(f"/proc/{pid}/io").read_text().split("read_bytes:")[1].split()[0]) for pid in nodes)


def catch_up(number, sent, is_cold):
    home = ROOT / f"r{number}-{is_cold}"
    subprocess.run(["cp", "-r", ROOT / f"r{number}", home], check=True)
    for path in filter(Path.is_file, network.rglob("*") if is_cold else []):
        with path.open() as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    began, before = time.monotonic(), reads()
    run("--home", home, "sync")
    seconds, read = time.monotonic() - began, reads() - before
    lines = map(json.loads, run("--home", home, "--json", "fetch").splitlines())
    got = [(one["id"], Path(one["path"]).read_bytes() if one["path"] else one["text"].encode()) for one in lines]
    is_right = sorted(got) == sorted(sent.items())
    size = sum(map(len, sent.values()))
    print(
        f"catch-up: {is_cold=} {seconds=:.2f} mb={size / 1e6:.1f} disk_mb={read / 1e6:.1f} {is_right=}", os.getloadavg()
    )


words = ["cost", "depth", "--messages", MESSAGES, "--bytes", "11264", "--dir", ROOT]
lab = subprocess.Popen([PROGRAMS / "swarmpost-lab", *words], stdout=subprocess.PIPE, text=True)
pool, restarts = ThreadPoolExecutor(READERS), 0
for said in lab.stdout:
    print(said, end="", flush=True)
    if said.startswith("empty fetch"):
        network = next(ROOT.rglob("operator.key")).parent
        invite = run("network", "invite", "--dir", network).strip()
        backlogs = pool.map(write_backlog, range(READERS))
    # The lab rests after the fill and after each restart, so it can be paused there.
    if said.startswith("fill:"):
        lab.send_signal(signal.SIGSTOP)
        print("written during the fill:", len(list(ROOT.glob("?-*"))))
        backlogs = list(backlogs)
        lab.send_signal(signal.SIGCONT)
    if said.startswith("restart") and (restarts := restarts + 1) == 5:
        lab.send_signal(signal.SIGSTOP)
        for number, sent in enumerate(backlogs):
            for is_cold in True, False:
                catch_up(number, sent, is_cold)
        lab.send_signal(signal.SIGCONT)
sys.exit(lab.wait())
