"""`send --file` exits 2 for a picture or video that holds a location, and `--remove-location` leaves none. Promises:
F2, F3. Control: the same place in XMP's City, and in JPEG frames. Needs ffmpeg and exiftool."""

import base64
import re

from local_network import CONTROL, ROOT, Worker, need, up, verdict
from page_kit import picture, tool

GPS = "-GPSLatitude=1.6585", "-GPSLatitudeRef=S", "-GPSLongitude=29.2205", "-GPSLongitudeRef=E"
NAMES = (
    ["photoshop:City"]
    if CONTROL
    else ["xmpDM:ShotLocation", "exif:GPSAreaInformation", "dc:Coverage", "dwc:DCLocality"]
)


def place(path) -> str:
    if path.suffix == ".svg":
        (ROOT / "inner.jpg").write_bytes(base64.b64decode(re.search('base64,([^"]*)', path.read_text())[1]))
        path = ROOT / "inner.jpg"
    elif path.suffix == ".mov":
        tool("ffmpeg", "-v", "error", "-y", "-i", path, "-c", "copy", "-frames:v", 1, "-f", "rawvideo", "frame")
        path = ROOT / "frame"
    return tool("exiftool", "-m", "-s3", "-GPSLatitude", *(f"-XMP-{name}" for name in NAMES), path).strip()


def video(kind: str, *how: str):
    name = f"{kind}-frames.mov"
    tool(
        "ffmpeg",
        "-v",
        "error",
        "-loop",
        1,
        "-i",
        picture(f"one.{kind}", "64x48", *GPS),
        "-frames:v",
        3,
        "-c",
        "copy",
        *how,
        name,
    )
    return ROOT / name


up()
sender, reader = Worker(), Worker()
files = [picture(f"{name.split(':')[1]}.jpg", "64x48", f"-XMP-{name}=Mugunga clinic") for name in NAMES]
videos = [video("jpg")] if CONTROL else [video("tif"), video("png", "-movflags", "frag_keyframe+empty_moov")]
if not CONTROL:
    # As a drawing program embeds a photo that has arrows drawn on it.
    inner = base64.b64encode(picture("site.jpg", "64x48", *GPS).read_bytes()).decode()
    files.append(ROOT / "marked.svg")
    files[-1].write_text(
        f'<svg xmlns="http://www.w3.org/2000/svg"><image href="data:image/jpeg;base64,{inner}"/></svg>'
    )
need(all(map(place, files + videos)), "exiftool finds no location")
for path, how in [(path, "--file") for path in files + videos] + [
    (path, how) for path in videos for how in ("--remove-location", "--photo")
]:
    words = ("--file", path, how) if how == "--remove-location" else (how, path)
    need(sender("send", reader.address, how.strip("-"), *words, "--wait").code in (0, 2), "a send failed")
got = reader("fetch").must().lines("message")
leaked = [f"{line['file']['name']} ({line['text']})" for line in got if place(ROOT / line["path"])]
verdict(not leaked, f"{len(leaked)} reached the reader with their location: {leaked}")
