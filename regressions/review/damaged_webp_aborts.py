"""A small WebP with one damaged length is sent or refused, on a machine that has 2 GB to give.

Promise: F6, F1, W1. Control: the length is right.
"""

import os
import resource
import struct
import subprocess

from local_network import CONTROL, ROOT, Worker, spawn, up, verdict


def measure(cases, data_bytes_max=None, cpu_seconds_max=20):
    """For each (name, bytes, options): the exit code, or minus the signal; the peak in MiB; and the seconds of CPU."""
    up()
    worker, results = Worker(), []
    for name, contents, options in cases:
        (ROOT / name).write_bytes(contents)
        words = "--home", worker.home, "send", worker.address, options[0], ROOT / name, *options[1:], "--timeout", 0
        old = resource.getrlimit(resource.RLIMIT_DATA), resource.getrlimit(resource.RLIMIT_CORE)
        resource.setrlimit(resource.RLIMIT_CORE, (0, old[1][1]))
        if data_bytes_max:
            resource.setrlimit(resource.RLIMIT_DATA, (data_bytes_max, old[0][1]))
        child = spawn(*words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        resource.setrlimit(resource.RLIMIT_DATA, old[0])
        resource.prlimit(child.pid, resource.RLIMIT_CPU, (cpu_seconds_max, cpu_seconds_max))
        _, status, used = os.wait4(child.pid, 0)
        child.returncode = os.waitstatus_to_exitcode(status)
        results.append((child.returncode, used.ru_maxrss >> 10, round(used.ru_utime + used.ru_stime, 1)))
    return results


PIXELS = bytes.fromhex("5650384c0f0000002f07c001000710f58ffe0722a2ff0100")
EXIF = b"II*\0\x08\0\0\0" + bytes(9000)
length = len(EXIF) | (0 if CONTROL else 0xFF000000)
chunks = b"WEBPVP8X\x0a\0\0\0\x08\0\0\0\7\0\0\7\0\0" + PIXELS + b"EXIF" + struct.pack("<I", length) + EXIF
picture = b"RIFF" + struct.pack("<I", len(chunks)) + chunks
ways = ["--photo"], ["--file", "--keep-location"]
codes = [code for code, *_ in measure([("red.webp", picture, way) for way in ways], data_bytes_max=2 << 30)]
verdict(
    all(code in (0, 2) for code in codes), f"`--photo` and `--file --keep-location` ended with {codes} (-6 is an abort)"
)
