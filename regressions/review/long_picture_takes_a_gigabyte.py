"""Scaling a picture takes at most 512 MiB, or the picture is refused.

Promise: F6. Control: the same number of pixels in an ordinary shape, and not a long screenshot.
"""

import struct
import zlib

from send_costs import measure
from local_network import CONTROL, need, verdict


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
