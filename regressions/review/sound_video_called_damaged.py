"""`--photo` and `--remove-location` take a sound MOV whose sound is mono µ-law or ADPCM, as simple cameras record.

Promise: F4, F3. Control: the sound is AAC. It needs ffmpeg to make the videos.
"""

import shutil
import subprocess

from local_network import CONTROL, ROOT, Worker, need, up, verdict

need(shutil.which("ffmpeg"), "there is no ffmpeg")
up()
worker, answers = Worker(), {}
for sound in ["aac"] if CONTROL else ["pcm_mulaw", "adpcm_ima_wav"]:
    video = ROOT / f"{sound}.mov"
    sources = "-f lavfi -i testsrc=s=128x96:d=2:r=10 -f lavfi -i sine=d=2".split()
    need(
        subprocess.run(["ffmpeg", "-v", "error", *sources, "-c:v", "mpeg4", "-c:a", sound, video]).returncode == 0,
        "ffmpeg failed",
    )
    ways = ["--photo", video], ["--file", video, "--remove-location"]
    results = [worker("send", worker.address, *way, "--timeout", 0) for way in ways]
    answers[sound] = [result.code for result in results]
verdict(not any(map(any, answers.values())), f"exit codes of `--photo` and `--remove-location`: {answers}")
