"""A worker of 0.4.0 gets every byte of a picture that travels with a sketch, and an upgraded one can repeat what 0.4.0 sent.
Promises: B1. Control: that worker is of this release. Needs ffmpeg."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from local_network import CONTROL, NET, PROGRAM, ROOT, Worker, need, run, up, verdict

OLD = PROGRAM if CONTROL else os.environ.get("SWARMPOST_0_4")
need(OLD, "$SWARMPOST_0_4 names no build of 0.4.0")
home, path = ROOT / "earlier", ROOT / "well.jpg"


def earlier(*words: object) -> list[dict[str, Any]]:
    command = [str(word) for word in (OLD, "--json", "--home", home, *words)]
    return [json.loads(line) for line in subprocess.run(command, capture_output=True, check=True).stdout.splitlines()]


source = ["-f", "lavfi", "-i", "mandelbrot=s=1280x960", "-frames:v", "1", "-q:v", "3", "-bitexact"]
need(subprocess.run(["ffmpeg", "-v", "error", *source, path], check=False).returncode == 0, "no ffmpeg")
up()
worker, address = Worker(), earlier("init", "--invite", NET / "invite")[0]["address"]
how = ("--file", path, "--id", "well", "--wait")
worker("send", address, *how).must()
earlier("send", worker.address, *how)
lines = earlier("fetch")
again = run("--home", home, "send", worker.address, *how)
lines += worker("fetch").must().lines("message")
are_whole = [Path(line["path"]).read_bytes() == path.read_bytes() for line in lines]
verdict(are_whole == [True, True] and again.code == 0, f"whole: {are_whole}; the repeat exited with {again.code}")
