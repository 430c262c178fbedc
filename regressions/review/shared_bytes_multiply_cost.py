"""`send --file` of a 1 to 2 MB picture takes at most 500 MB and 5 s of CPU, whatever its metadata points to.

Promise: X1. Control: each field or item points to 500 bytes, and not to the same megabyte.
"""

import struct

from send_costs import measure
from local_network import CONTROL, verdict

BODY = b"ab cd efg " * 100_000
LENGTH = 500 if CONTROL else len(BODY)


def tiff(fields):
    entries = (struct.pack("<HHII", 50_000 + n, 1, LENGTH, 14 + 12 * fields) for n in range(fields))
    return b"II*\0\x08\0\0\0" + struct.pack("<H", fields) + b"".join(entries) + bytes(4) + BODY


def box(name, contents):
    return struct.pack(">I", 8 + len(contents)) + name + contents


def heic(items, kind):
    def meta(start):
        kinds = b"".join(box(b"infe", b"\2\0\0\0" + struct.pack(">HH", n + 1, 0) + kind + b"\0") for n in range(items))
        places = b"".join(struct.pack(">HHHII", n + 1, 0, 1, start, LENGTH) for n in range(items))
        count = struct.pack(">H", items)
        return box(
            b"meta",
            bytes(4) + box(b"iinf", bytes(4) + count + kinds) + box(b"iloc", bytes(4) + b"\x44\0" + count + places),
        )

    brand = box(b"ftyp", b"heic\0\0\0\0mif1heic")
    return brand + meta(len(brand) + len(meta(0)) + 8) + box(b"mdat", BODY)


files = {"fields.tif": tiff(1000), "texts.heic": heic(1000, b"mime"), "items.heic": heic(20_000, b"xxxx")}
results = measure([(name, contents, ["--file"]) for name, contents in files.items()])
figures = [f"{name}: exit {code}, {peak} MiB, {cpu} s" for name, (code, peak, cpu) in zip(files, results, strict=False)]
verdict(
    all(code in (0, 2) and peak < 480 and cpu < 5 for code, peak, cpu in results),
    "; ".join(figures) + " (killed at 20 s)",
)
