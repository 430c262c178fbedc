"""`send --file` must refuse a file whose inner picture has a position (F2): an MP4's artwork or XMP thumbnail, a JPEG's PNG thumbnail,
as exiftool writes them.

--control: the picture has no position, and they go. XMP's is in base64, which is always doubted.
"""

import os
import subprocess

from local_network import BAD_INPUT, CONTROL, ROOT, Worker, up, verdict


def tool(line: str) -> None:
    subprocess.run(line.split(), check=True, capture_output=True)


up()
os.chdir(ROOT)
for name in "inner.png", "plain.jpg", "plain.mp4":
    tool(f"ffmpeg -f lavfi -i testsrc=s=64x64 -frames:v 1 {name}")
if not CONTROL:
    tool("exiftool -GPSLatitude=1.6 -GPSLatitudeRef=S -GPSLongitude=29.2 -GPSLongitudeRef=E inner.png")
TAGS = {"artwork.mp4": "Keys:Artwork", "xmp.mp4": "XMP:ThumbnailImage", "thumbnail.jpg": "ThumbnailImage"}
for name, tag in TAGS.items():
    tool(f"exiftool -m -{tag}<=inner.png -o {name} plain.{name[-3:]}")
amina, bob = Worker(), Worker()
names = list(TAGS)
went = [name for name in names if amina("send", bob.address, "--file", ROOT / name, "--wait").code != BAD_INPUT]
verdict(went == (["artwork.mp4", "thumbnail.jpg"] if CONTROL else []), f"these went: {went}")
