"""`send --voice` refuses an Ogg recording that names a place, and takes it with --keep-location. Control: it is MP4."""

import subprocess

from local_network import BAD_INPUT, CONTROL, ROOT, Worker, up, verdict

up()
sender, reader, file = Worker(), Worker(), ROOT / ("talk.m4a" if CONTROL else "talk.ogg")
tone = "ffmpeg -v error -f lavfi -i sine=d=2 -metadata location=+01.6800+029.2200/"
subprocess.run([*tone.split(), file], check=True)
codes = [sender("send", reader.address, "--voice", file, *more).code for more in ([], ["--keep-location"])]
verdict(codes == [BAD_INPUT, 0], f"without and with --keep-location, it exited with {codes}")
