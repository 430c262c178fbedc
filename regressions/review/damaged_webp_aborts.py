"""A small WebP with one damaged length is sent or refused, on a machine that has 2 GB to give.

Promise: F6, F1, W1. Control: the length is right.
"""

import struct

from send_costs import measure
from local_network import CONTROL, verdict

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
