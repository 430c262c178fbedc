"""A device that can be offline."""

import os
import socket
import subprocess

from local_network import PROGRAM, Result, Worker

_dead = socket.socket()
_dead.bind(("127.0.0.1", 0))
_proxy = f"http://127.0.0.1:{_dead.getsockname()[1]}"


def _run(program: str, worker: Worker, words: tuple[object, ...], stdin: str = "", **env: str) -> Result:
    command = [program, "--home", str(worker.home), "--json", *map(str, words)]
    done = subprocess.run(command, input=stdin, env={**os.environ, **env}, text=True, capture_output=True)
    return Result(done.returncode, done.stdout, done.stderr)


def offline(worker: Worker, *words: object) -> Result:
    return _run(PROGRAM, worker, words, HTTPS_PROXY=_proxy, https_proxy=_proxy, NO_PROXY="", no_proxy="")
