"""A plain fetch that exits 0 has all mail that was saved before it began (C28), or a follower that started with it has printed
that. The follower writes to a file, so no delay in this script can raise an alarm. It needs regressions/kit on PYTHONPATH."""

import json
import random
import subprocess
import time

from local_network import ROOT, Worker, each, group, spawn, up, verdict

up()
readers, deadline = [Worker() for _ in range(3)], time.monotonic() + 70


def trials(reader: Worker) -> tuple[int, list[str]]:
    sender, count, missed = Worker(), 0, []
    group("team", sender, [reader])
    while time.monotonic() < deadline:
        count += 1
        texts = [f"{count}-{place} " + "x" * random.choice([1, 7900]) for place in range(3)]
        batch = [
            {"to": to, "text": text} for to, text in zip([reader.address, "team", reader.address], texts, strict=False)
        ]
        sender("send", "--json-lines", "--wait", stdin="".join(json.dumps(one) + "\n" for one in batch)).must()
        out, home = ROOT / f"followed-{reader.address}", ["--home", reader.home, "--json"]
        sending = spawn(*home, "send", sender.address, "own", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(random.choice([0, 0, 0.05, 0.2]))
        with out.open("w") as file:
            follower = spawn(*home, "fetch", "--follow", stdout=file, stderr=subprocess.DEVNULL)
        time.sleep(random.choice([0, 0, 0.01, 0.05]))
        fetched = reader("fetch", "--timeout", 5)
        printed = fetched.out + out.read_text()
        missed += [text[:8] for text in texts if fetched.code == 0 and text not in printed]
        follower.terminate(), follower.wait(), sending.wait()
    return count, missed


results = each(trials, readers)
verdict(not any(missed for _, missed in results), f"trials and misses: {results}")
