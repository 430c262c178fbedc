"""A text of up to 8,000 bytes is never held back with its file. Promise: F9. Control: the file is no picture. Needs ffmpeg."""

import os
import subprocess

from device_kit import noise, objects
from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
sender, reader, path = Worker(), Worker(), ROOT / "site.jpg"
source = "-f", "lavfi", "-i", "testsrc2=s=1280x960,noise=alls=30", "-frames:v", "1", "-bitexact"
need(subprocess.run(["ffmpeg", "-v", "error", *source, path]).returncode == 0, "no ffmpeg")
if CONTROL:
    path.write_bytes(os.urandom(50_000))
reader("low-data", "on").must()
sizes = 7000, 7400, 7800, 8000
for size in sizes:
    sender("send", reader.address, "-", "--file" if CONTROL else "--photo", path, "--wait", stdin=noise(size)).must()
got = [len(line["text"]) for line in objects(reader("fetch").must().out)]
need(len(got) == len(sizes), "not all mail came")
verdict(sorted(got) == list(sizes), f"texts of {list(sizes)} bytes were printed with {got}")
