"""Runs `swarmpost ui` behind a bad link, and carries the page's port to it. Each line of input changes the link."""

import json
import signal
import socket
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).parents[4] / "regressions/links"))
from own_wire import DOWN, Wire, ip, is_udp  # noqa: E402


def tune(line: str) -> None:
    """Takes the attributes of a `Wire`, and `drops`: "all", "down", "tcp" or "none"."""
    settings = json.loads(line)
    what = settings.pop("drops", "none")
    vars(wire).update(settings)
    wire.drops = lambda way, packet: (
        what in ("all", "down" if way == DOWN else "up", "udp" if is_udp(packet) else "tcp")
    )


def copy(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def carry_page() -> None:
    while True:
        near = listener.accept()[0]
        with wire.inside(), suppress(OSError):
            far = socket.create_connection(listener.getsockname())
            for ends in (near, far), (far, near):
                threading.Thread(target=copy, args=ends, daemon=True).start()


# Several in one namespace need a number each.
wire, listener = Wire(number=json.loads(sys.argv[1]).get("number")), socket.create_server(("127.0.0.1", 0))
tune(sys.argv[1])
with wire.inside():
    # The other loopback addresses are the nodes', and lie beyond the link.
    ip("link set lo up", "address del 127.0.0.1/8 dev lo", "address add 127.0.0.1/32 dev lo")
    page = subprocess.Popen([*sys.argv[2:], "--port", str(listener.getsockname()[1])], stdin=subprocess.DEVNULL)
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
threading.Thread(target=carry_page, daemon=True).start()
try:
    for line in sys.stdin:
        tune(line)
finally:
    page.kill()
    page.wait()
