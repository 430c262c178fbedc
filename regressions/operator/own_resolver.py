"""Import this first: it starts the check again in network and mount namespaces of its own, with a resolver that it controls."""

import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

if not os.environ.get("OWN_RESOLVER"):
    with tempfile.TemporaryDirectory() as folder:
        env = {name: value for name, value in os.environ.items() if "proxy" not in name.lower()}
        words = ["unshare", "--map-root-user", "--mount", "--net", sys.executable, *sys.argv]
        code = subprocess.run(words, env={**env, "OWN_RESOLVER": "1", "TMPDIR": folder}).returncode
    sys.exit(code)

subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
_settings = Path(os.environ["TMPDIR"], "resolv.conf")
_settings.write_text("nameserver 127.0.0.1\n")
subprocess.run(["mount", "--bind", _settings, "/etc/resolv.conf"], check=True)
records: dict[str, list[str]] = {}
queries: list[str] = []
silent = threading.Event()
_socket = socket.socket(type=socket.SOCK_DGRAM)
_socket.bind(("127.0.0.1", 53))


def _answer():
    while True:
        query, asker = _socket.recvfrom(512)
        end, labels = 12, []
        while query[end]:
            labels.append(query[end + 1 : end + 1 + query[end]].decode())
            end += query[end] + 1
        queries.append(name := ".".join(labels))
        found = records.get(name, []) if query[end + 2] == 1 else []
        head = query[:2] + struct.pack(">5H", 0x8180 if name in records else 0x8183, 1, len(found), 0, 0)
        body = b"".join(b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 1, 4) + socket.inet_aton(one) for one in found)
        if not silent.is_set():
            _socket.sendto(head + query[12 : end + 5] + body, asker)


threading.Thread(target=_answer, daemon=True).start()
