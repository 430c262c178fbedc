"""Scaling a picture takes at most 512 MiB, or the picture is refused.

Promise: F6. Control: the same number of pixels in an ordinary shape, and not a long screenshot.
"""

import os
import resource
import struct
import subprocess
import zlib

from local_network import CONTROL, ROOT, Worker, need, spawn, up, verdict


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


def png(width, height):
    """Stripes, in RGBA, as a browser's picture of a whole page is."""

    def chunk(name, data):
        return struct.pack(">I", len(data)) + name + data + struct.pack(">I", zlib.crc32(name + data))

    packer, rows = zlib.compressobj(1), [b"\0" + bytes([200, 30 * shade, 90, 255]) * width for shade in range(8)]
    pixels = b"".join(packer.compress(rows[y // 16 % 8]) for y in range(height)) + packer.flush()
    header = struct.pack(">IIBBBBB", width, height, 8, 6, 0, 0, 0)
    return b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", header) + chunk(b"IDAT", pixels) + chunk(b"IEND", b"")


size = (6000, 5400) if CONTROL else (1080, 30_000)
[(code, peak, _)] = measure([("page.png", png(*size), ["--photo"])], cpu_seconds_max=120)
need(code in (0, 2), f"exit {code}")
verdict(peak <= 560, f"`send --photo` of {size[0]} by {size[1]} pixels exited {code} and took {peak} MiB")
