"""A node with good settings that meets a passing fault at its start exits with 1, which the shipped unit restarts, and not with 2, which it never does.

Promise: O24. The fault here is that no file can be opened. Control: the fault is that its port is taken.
"""

import os
import resource
import socket
import subprocess

from local_network import CONTROL, MEMORY, NET, PROGRAM, Node, need, run, up, verdict

up()
run("local", "down", "--dir", NET).must()
node = next(
    node for node in (Node(path.parent) for path in NET.glob("nodes/*/node.toml")) if node.card["role"] == "storage"
)
host, _, port = node.card["address"].rpartition(":")


def start(files: int) -> subprocess.CompletedProcess[str]:
    words = ["timeout", "10", "prlimit", f"--nofile={files}", PROGRAM, "node", "run", "--dir", node.folder]
    return subprocess.run(words, env={**os.environ, "RUNTIME_DIRECTORY": str(MEMORY)}, capture_output=True, text=True)


if CONTROL:
    with socket.create_server((host, int(port))):
        ended = start(resource.getrlimit(resource.RLIMIT_NOFILE)[0])
else:
    ended = start(4)
need(ended.returncode in (1, 2), f"the node ended with {ended.returncode}")
verdict(ended.returncode == 1, f"exit {ended.returncode}: {ended.stderr.strip().rpartition(': ')[2]}")
