"""Ctrl-Z does not freeze a follower for good where no shell could wake it: as the terminal's own program (`ssh -t HOST swarmpost
...`, a terminal's `-e`), or with the signal ignored (`trap '' TSTP`, or `$(...)` at a prompt). Mail is still printed, and Ctrl-C
still ends it. Promise: B2. Control: no Ctrl-Z."""

import os
import pty
import select
import signal
import time

from local_network import CONTROL, PROGRAM, Worker, need, up, verdict, within

up()
sender, reader = Worker(), Worker()
results = {}
for case, prefix in [("own terminal", []), ("ignored", ["sh", "-c", "trap '' TSTP; exec \"$@\"", "sh"])]:
    words = [*prefix, PROGRAM, "--home", str(reader.home), "fetch", "--follow"]
    pid, terminal = pty.fork()
    if pid == 0:
        os.execvp(words[0], words)
    screen = bytearray()

    def shows(text: str) -> bool:
        while select.select([terminal], [], [], 0)[0]:
            screen.extend(os.read(terminal, 4096))
        return text.encode() in screen

    try:
        is_set_up = sender.send(reader.address, f"before {case}") and within(20, lambda: shows(f"before {case}"))
        if not CONTROL:
            os.write(terminal, b"\x1a")
        time.sleep(1)
        is_set_up &= sender.send(reader.address, f"after {case}")
        is_printed = within(10, lambda: shows(f"after {case}"))
        os.write(terminal, b"\x03")
        has_ended = within(5, lambda: os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT))
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
    need(is_set_up, "the follower never worked")
    results[case] = {"prints": is_printed, "Ctrl-C ends it": has_ended}
verdict(all(all(result.values()) for result in results.values()), str(results))
