"""Why a plain `fetch --timeout 2` beside a follower exits 1 (W34), and whether one that exits 0 can lack mail (C28).
No pipe is ever full and nothing is suspended. `--starve` runs the reader's processes at the lowest priority, beside busy loops.
`--backlog` lets 1,500 texts wait first. Output goes to files, so this script's own delays raise no alarm. It needs regressions/kit."""

import json
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter

from local_network import PROGRAM, ROOT, Worker, each, group, up, verdict

up()
STARVE, SECONDS = "--starve" in sys.argv, int(os.environ.get("RUN_SECONDS", 80))
pairs = [(Worker(), Worker()) for _ in range(3)]
each(lambda pair: group("team", pair[0], [pair[1]]), pairs)
core, deadline = str(max(os.sched_getaffinity(0))), time.monotonic() + SECONDS
slowly = ["taskset", "-c", core, "nice", "-n", "19"] * STARVE
loops = [
    subprocess.Popen(
        ["timeout", str(SECONDS), "taskset", "-c", core, "nice", "-n", "12", "sh", "-c", "while :; do :; done"]
    )
    for _ in range(6 * STARVE)
]


def trials(pair):
    (sender, reader), saved, tally, busy = pair, [], Counter(), []
    out, fetch = ROOT / f"followed-{reader.address}", [*slowly, PROGRAM, "--home", reader.home, "--json", "fetch"]

    def send(tags):
        batch = [
            {"to": random.choice([reader.address, "team"]), "text": f"{tag} " + "x" * random.choice([1, 1, 7900])}
            for tag in tags
        ]
        if sender("send", "--json-lines", "--wait", stdin="".join(json.dumps(one) + "\n" for one in batch)).code == 0:
            saved.extend(tags)

    def keep_sending():
        while time.monotonic() < deadline:
            send([f"m{len(saved) + place}" for place in range(3)])
            time.sleep(0.4)

    def tags(text):
        return {line.split('"text":"')[1].split()[0] for line in text.splitlines() if '"text":"' in line}

    send([f"b{place}" for place in range(1500)]) if "--backlog" in sys.argv else None
    (sending := threading.Thread(target=keep_sending)).start()
    with out.open("a") as file:
        printed = set()
        while time.monotonic() < deadline:
            follower = subprocess.Popen([*fetch, "--follow"], stdout=file, stderr=subprocess.DEVNULL)
            for _ in range(random.choice([1, 3])):
                owed, before, began = set(saved), len(tags(out.read_text())), time.monotonic()
                done = subprocess.run([*fetch, "--timeout", "2"], capture_output=True, text=True)
                followed = tags(out.read_text())
                printed |= tags(done.stdout) | followed
                tally[f"exit {done.returncode}"] += 1
                tally["lacked mail"] += done.returncode == 0 and bool(owed - printed)
                if "still printing" in done.stderr:
                    busy.append(
                        f"{time.monotonic() - began:.1f} s, in which the follower printed {len(followed) - before}"
                    )
            follower.terminate(), follower.wait()
    sending.join()
    return tally, busy


results = each(trials, pairs)
[(loop.terminate(), loop.wait()) for loop in loops]
tally, busy = sum((one for one, _ in results), Counter()), [it for _, some in results for it in some]
verdict(not tally["lacked mail"], f"{dict(tally)}; still printing: {busy}")
