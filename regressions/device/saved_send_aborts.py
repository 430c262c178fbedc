"""N1100: a command that has done its work dies of SIGABRT as it exits, even a `send --wait` that was saved.

The trigger is a dial that begins while the main thread is descheduled in its last moment. Short timeouts make the first
likely, and a preloaded library whose destructor sleeps makes the second sure.
"""

import random
import subprocess
from collections import Counter

from local_network import CONTROL, ROOT, Worker, each, spawn, up, verdict

(ROOT / "late.c").write_text(
    "#include <unistd.h>\n__attribute__((destructor)) static void late(void) { usleep(40000); }\n"
)
subprocess.run(["cc", "-shared", "-fPIC", "-o", ROOT / "late.so", ROOT / "late.c"], check=True)
up()
workers = [Worker() for _ in range(6)]


def commands(worker: Worker) -> list[tuple[str, int, bool]]:
    results = []
    for _ in range(200):
        timeout = 5 if CONTROL else round(random.uniform(0.0005, 0.003), 4)
        words = random.choice(
            [["send", worker.address, "note", "--wait"], ["send", workers[0].address, "text"], ["fetch"]]
        )
        env = {} if CONTROL else {"LD_PRELOAD": str(ROOT / "late.so")}
        child = spawn("--home", worker.home, "--json", *words, "--timeout", timeout, env=env, stdout=-1, stderr=-1)
        out, _ = child.communicate()
        results.append((str(words[0]), child.returncode, '"saved"' in out))
    return results


results = sum(each(commands, workers), [])
aborted = Counter(result for result in results if result[1] < 0)
verdict(
    not aborted,
    f"{aborted.total()} of {len(results)} commands died of a signal (command, code, saved): {dict(aborted)}",
)
