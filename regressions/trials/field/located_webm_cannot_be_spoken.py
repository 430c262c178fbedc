"""A WebM recording whose tags name a place must go as a voice note with --keep-location, and be refused for that reason
without it (docs/reference/packing.md, "Voice notes"). It needs ffmpeg.
Control: the same recording as Ogg."""

import shutil
import subprocess

import local_network as kit
from local_network import CONTROL, ROOT, Worker, need, verdict

need(shutil.which("ffmpeg"), "no ffmpeg")
recording = ROOT / ("talk.ogg" if CONTROL else "talk.webm")
making = "ffmpeg -v error -f lavfi -i sine=d=3 -c:a libopus -b:a 7500 -metadata location=+01.2900+036.8200/"
need(subprocess.run([*making.split(), recording]).returncode == 0, "ffmpeg failed")
kit.up()
sender, reader = Worker(), Worker()
plain, kept = (
    sender("send", reader.address, "--voice", recording, "--wait", *more) for more in ([], ["--keep-location"])
)
verdict(
    plain.code == kit.BAD_INPUT and "--keep-location" in plain.err and kept.code == 0,
    f"it exited with {plain.code}, and with --keep-location {kept.code}: {kept.err.strip()[-130:]}",
)
