"""`send --file` exits 2 for a picture or video that holds a location, whatever its format. Promise: F2.
Control: the same locations in a JPEG and an MP4. Needs ffmpeg and exiftool."""

import struct
import subprocess

from local_network import CONTROL, ROOT, Worker, need, up, verdict

GPS = "-GPSLatitude=1.6585", "-GPSLatitudeRef=S", "-GPSLongitude=29.2205", "-GPSLongitudeRef=E"


def tool(*words: object) -> str:
    done = subprocess.run(list(map(str, words)), cwd=ROOT, capture_output=True, text=True)
    need(done.returncode == 0, f"{words[0]}: {done.stderr[-200:]}")
    return done.stdout


def still(name: str, *tags: str) -> str:
    tool("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=s=64x48", "-frames:v", 1, "-bitexact", name)
    tool("exiftool", "-q", "-overwrite_original", *tags, name)
    return name


def video(name: str) -> str:
    tool(
        "ffmpeg",
        "-v",
        "error",
        "-f",
        "lavfi",
        "-i",
        "testsrc2=s=64x48:d=1",
        "-metadata",
        "location=-01.6585+029.2205/",
        name,
    )
    return name


def raw(name: str, magic: bytes) -> str:
    """Olympus's and Panasonic's raw files are TIFFs with another number in their header."""
    tiff = (ROOT / still(name + ".tif", *GPS)).read_bytes()
    need(tiff.startswith(b"II"), "the TIFF is big-endian")
    (ROOT / name).write_bytes(magic + tiff[4:])
    return name


def fuji(name: str) -> str:
    """Fujifilm's has a header, and then a JPEG with all of the Exif data."""
    jpeg = (ROOT / still(name + ".jpg", *GPS)).read_bytes()
    header = (
        b"FUJIFILMCCD-RAW 0201FF383501".ljust(60, b"\0") + b"0100".ljust(24, b"\0") + struct.pack(">II", 148, len(jpeg))
    )
    (ROOT / name).write_bytes(header.ljust(148, b"\0") + jpeg)
    return name


up()
sender, reader = Worker(), Worker()
city = "-IPTC:City=Goma", "-IPTC:Sub-location=Mugunga clinic"
files = (
    [still("a.jpg", *GPS), still("b.jpg", *city), video("c.mp4")]
    if CONTROL
    else [
        fuji("fuji.raf"),
        raw("olympus.orf", b"IIRO"),
        raw("lumix.rw2", b"IIU\0"),
        still("scan.tif", *city),
        video("clip.ogv"),
    ]
)


def place(path):
    return tool("exiftool", "-m", "-s3", "-GPSLatitude", "-City", "-Location", path).strip()


files = [name for name in files if place(name)]
need(files, "exiftool finds no location")
for name in files:
    need(sender("send", reader.address, "--file", ROOT / name, "--wait").code in (0, 2), "a send failed")
leaked = [line["file"]["name"] for line in reader("fetch").must().lines("message") if place(line["path"])]
verdict(
    not leaked,
    f"{len(leaked)} of {len(files)} files reached the reader with their location, without --keep-location: {leaked}",
)
