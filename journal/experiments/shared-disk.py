"""Runs scenarios/shared-disk.toml, and prints the waits of calm sends and of sends during refills, and the rates of refills and scrubs.

Usage: shared-disk.py LAB SCENARIO FOLDER [--fast] [--backlog N]. With --fast it refills one member of one swarm, on the machine's own disk.
Each run draws a new seed, unless SEED is set. With shared-disk-trace.patch and DISK_LOG set, it also says where the disks' time went.
"""

import json
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

LAB, SCENARIO, ROOT = map(Path, sys.argv[1:4])
PORT = int(os.environ.get("PORT", 19000))
text = SCENARIO.read_text()
if "--fast" in sys.argv:
    text = re.sub(r"(host_disk|every|until) = .*\n", "", text)
    for key, value in dict(nodes=10, warmup='"3s"', duration='"16s"', at='"3s"', backlog=130).items():
        text = re.sub(f"(?m)^{key} = .*", f"{key} = {value}", text)
if "--backlog" in sys.argv:
    text = re.sub("backlog = .*", f"backlog = {sys.argv[-1]}", text)
shutil.rmtree(ROOT, ignore_errors=True)
ROOT.mkdir(parents=True)
(ROOT / "scenario.toml").write_text(text)
seed, started = os.environ.get("SEED", str(random.randrange(10**6))), time.time()
command = [LAB, "run", ROOT / "scenario.toml", "--out", ROOT / "run", "--seed", seed, "--metrics", str(PORT)]
lab = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
said = ""
while "since 1970" not in said:
    said += lab.stdout.readline() or sys.exit(said)
began, ended = map(float, re.search(r"\((\d+) to (\d+) since", said).groups())
rest = []
reader = threading.Thread(target=lambda: rest.append(lab.stdout.read()))
reader.start()
members = [groups.parent.parent for groups in ROOT.glob("run/nodes/*/data/groups")]
members = [node for node in members if 'role = "storage"' in (node / "node.toml").read_text()]


def stored(node):
    try:
        return sum(file.stat().st_size for file in node.glob("data/groups/*/*.segment"))
    except OSError:
        return 0


def scrubbed(node):
    address = re.search(r'(?m)^metrics = "(.*)"', (node / "node.toml").read_text())[1]
    page = urllib.request.urlopen(f"http://{address}/metrics", timeout=60).read().decode()
    return time.time(), int(re.search(r"(?m)^\w*scrubbed_bytes_total\S* (\d+)", page)[1])


def measure_scrubs():
    time.sleep(max(0, began - time.time()))
    before = [scrubbed(node) for node in members]
    time.sleep(max(0, began + 33 - time.time()))
    after = [scrubbed(node) for node in members]
    scrubs.extend(sorted((new - old) / (end - start) / 1e3 for (start, old), (end, new) in zip(before, after)))


def print_use(title, spans):
    """Each kind of operation's share of the time, and its count a second, on the disk of each span's node."""
    host_of = lambda name: (int(name[1:]) - 6) % 10  # Five directory nodes come first, and the rest go to the hosts in turn.
    times, counts, length = Counter(), Counter(), sum(end - start for _, start, end in spans)
    for line in open(os.environ["DISK_LOG"]):
        at, price, _, kind, path = line.strip().split(maxsplit=4)
        owner, name = re.search(r"/nodes/(n\d+)", path)[1], path.rsplit("/", 1)[1]
        name = "index" if "/index" in path else "folder" if name.isdigit() else name.rsplit(".", 1)[-1]
        for node, start, end in spans:
            if start <= float(at) < end and host_of(owner) == host_of(node.name) and int(owner[1:]) > 5:
                key = f"{'own ' if owner == node.name and title != 'calm' else ''}{kind} {name}"
                times[key] += float(price) / length
                counts[key] += 1 / length
    rows = [f"{key} {share:.0%} {counts[key]:.0f}/s" for key, share in times.most_common() if share >= 0.01]
    print(f"{title}: busy {times.total():.0%};", ", ".join(rows))


scrubs, sizes, filling, refills, marks, steady, spans = [], {}, {}, [], {}, [], []
if "--fast" not in sys.argv:
    threading.Thread(target=measure_scrubs, daemon=True).start()
while (now := time.time()) < ended:
    for node in members:
        size = stored(node)
        if node not in filling and size < sizes.get(node, 0) / 2:
            filling[node] = (now, sizes[node])
        elif node in filling and size >= 0.97 * filling[node][1]:  # A copy has fewer records of state.
            refills.append((filling.pop(node)[0], now, size))
            spans.append((node, *refills[-1][:2]))
        if size < sizes.get(node, 0):  # The wipe is still deleting.
            marks.pop(node, None)
        elif node in filling and size >= 0.2 * filling[node][1]:
            marks.setdefault(node, (now, size))
        elif node in marks:
            start, held = marks.pop(node)
            steady.append((size - held) / (now - start))
        sizes[node] = size
    time.sleep(0.05)
refills += [(start, ended, sizes[node]) for node, (start, _) in filling.items()]
reader.join()
if lab.wait():
    print(rest[0][-900:])
lines = [json.loads(line) for line in (ROOT / "run/history.jsonl").open() if '"send"' in line or '"run"' in line]
origin = next(line for line in lines if line["op"] == "run")["measure_from"]
sends = [line for line in lines if line["op"] == "send" and not line.get("backlog") and line["bytes"] <= 1000]
waits = [(began + one["due"] - origin, one["end"] - one["due"] if one["result"] == "acked" else float("inf")) for one in sends]
first = min([start for start, _, _ in refills], default=ended)
print(f"seed {seed}, exit {lab.returncode}, {began - started:.0f} s to load, {time.time() - started:.0f} s in all, load {os.getloadavg()[0]:.0f}")
spells = {"calm": lambda at: began <= at < first - 1, "refill": lambda at: any(start <= at < end for start, end, _ in refills)}
for name, is_in in spells.items():
    chosen = sorted(wait for at, wait in waits if is_in(at)) or [0]
    print(f"{name}: n={len(chosen)} p50={chosen[len(chosen) // 2]:.3f} p99={chosen[len(chosen) * 99 // 100]:.3f} max={chosen[-1]:.3f}")
print("refills, MB at MB/s:", *(f"{size / 1e6:.0f}@{size / 1e6 / (end - start):.1f}" for start, end, size in refills), f"({len(filling)} unfinished)")
print("after their first fifth, MB/s:", *(f"{rate / 1e6:.1f}" for rate in steady))
if scrubs:
    print(f"scrubs, kB/s: least {scrubs[0]:.0f}, median {scrubs[len(scrubs) // 2]:.0f}")
if "DISK_LOG" in os.environ:
    print_use("calm", [(node, began + 5, first - 1) for node, _, _ in spans])
    print_use("refill", spans)
shutil.rmtree(ROOT)
sys.exit(lab.returncode)
