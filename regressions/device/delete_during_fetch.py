"""A `delete` in another window must not end `fetch --follow`, nor have it write an empty file as the message's file.
Promise: W3, W14, W1 (exit 2 = nothing changed), F7 ("appear only whole"). Control: each delete comes after the printing."""

import subprocess
import time

from device_kit import Listener
from local_network import CONTROL, ROOT, Worker, each, need, up, verdict, within

PICTURES = 8
up()
sender = Worker()


def picture(number: int):
    path = ROOT / f"site{number}.jpg"
    source = ["-f", "lavfi", "-i", f"testsrc2=s=2400x1800,noise=alls=40:allf=t:all_seed={number + 1}"]
    need(
        subprocess.run(["ffmpeg", "-v", "error", *source, "-frames:v", "1", "-q:v", "6", "-bitexact", path]).returncode
        == 0,
        "no ffmpeg",
    )
    return path


pictures = each(picture, range(PICTURES), 3)


def trial(*how: str) -> tuple[Listener, Worker]:
    """The pictures have come with `sync`. A follower starts to write them out, and the worker deletes the last one."""
    reader = Worker()
    each(
        lambda path: sender("send", reader.address, "--file", path, "--keep-location", "--timeout", 0).must(),
        pictures,
        3,
    )
    sender("sync").must(), reader("sync").must()
    last = max(line["row"] for line in reader("history", sender.address).must().lines("message"))
    follower = Listener(reader, "fetch", "--follow")
    deadline = time.monotonic() + 60
    while not (len(follower.out) == PICTURES if CONTROL else any(reader.home.glob("downloads/*.jpg"))):
        need(time.monotonic() < deadline, "the follower wrote nothing")
        time.sleep(0.01)
    reader("delete", last, *how).must()
    need(sender.send(reader.address, "later"), "a send was not saved")
    within(40, lambda: "later" in follower.texts() or follower.child.poll() is not None)
    return follower, reader


follower, _ = trial()
ended = follower.child.poll()
follower.stop()
said = [line["message"] for line in follower.err if line["type"] == "error"]
follower, reader = trial("--file")
follower.stop()
sizes = {path.name: path.stat().st_size for path in pictures}
torn = {
    path.name: path.stat().st_size
    for path in reader.home.glob("downloads/*")
    if path.stat().st_size != sizes[path.name]
}
told = [
    (line["file"]["state"], line["file"]["bytes"])
    for line in follower.out
    if line.get("path") and line["file"]["name"] in torn
]
verdict(
    ended is None and not torn,
    "after `delete` the follower "
    + ("went on" if ended is None else f"exited with {ended} {said}")
    + f"; after `delete --file`, files written with the wrong size: {torn}, printed as {told}",
)
