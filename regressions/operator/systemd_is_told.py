"""A restarted member tells systemd that it has started only once it has caught up, and then feeds the watchdog.
A socket of the script's own stands in for systemd. Control: it has missed no mail."""

import os
import signal
import socket
import time

from local_network import CONTROL, MEMORY, ROOT, Worker, need, swarm, verdict

member, *others = swarm()
worker = Worker()
member.stop(signal.SIGTERM)
(ROOT / "file").write_bytes(os.urandom(1 if CONTROL else 20_000_000))
worker("send", worker.address, "--file", ROOT / "file", "--wait").must()

systemd = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
member.env["NOTIFY_SOCKET"] = str(MEMORY / "notify")
systemd.bind(member.env["NOTIFY_SOCKET"])


def hear(wanted: str, seconds: float, flags: int = 0) -> str:
    systemd.settimeout(seconds)
    try:
        while wanted not in (said := systemd.recv(1000, flags).decode()):
            pass
    except TimeoutError:
        return ""
    return said


# Until it hears the others, it cannot know how far behind it is.
for other in others:
    other.process.send_signal(signal.SIGSTOP)
member.start()
need(hear("STATUS=", 60, socket.MSG_PEEK), "it told systemd nothing")
time.sleep(2)
for other in others:
    other.process.send_signal(signal.SIGCONT)
started, fed = hear("READY=1", 20), hear("WATCHDOG=1", 20)
verdict("STATUS=in service" in started and bool(fed), f"it said {started!r}, and then {fed!r}")
