"""`delete --conversation` never takes a message out of the outbox, also if that was queued while the delete was at work on its pictures.
Promise: W36 ("`delete` refuses unsent mail"), W4, W3. Control: the message is queued just before the delete, which must refuse."""

import subprocess
import time

from device_kit import finish, start
from local_network import CONTROL, ROOT, Worker, each, need, up, verdict

PICTURES = 6
up()
friend, worker = Worker(), Worker()


def send_picture(number: int) -> None:
    path = ROOT / f"site{number}.jpg"
    source = ["-f", "lavfi", "-i", f"testsrc2=s=2400x1800,noise=alls=40:allf=t:all_seed={number + 1}"]
    need(
        subprocess.run(["ffmpeg", "-v", "error", *source, "-frames:v", "1", "-q:v", "6", "-bitexact", path]).returncode
        == 0,
        "no ffmpeg",
    )
    friend("send", worker.address, "--file", path, "--keep-location", "--wait").must()


each(send_picture, range(PICTURES), 3)
need(len(worker("fetch").must().lines("message")) == PICTURES, "the pictures did not come")


def queue():
    return worker("send", friend.address, "we leave at six", "--timeout", 0).must().lines("sent")[0]["state"]


state = queue() if CONTROL else None
deleting = start(worker, "delete", "--conversation", friend.address)
if not CONTROL:
    while len(list(worker.home.glob("downloads/*"))) == PICTURES and deleting.poll() is None:
        time.sleep(0.01)
    state = queue()
deleted = finish(deleting)
synced = worker("sync")
has_come = "we leave at six" in friend.fetch()
verdict(
    has_come,
    f"`send` exited 0 with the message {state}; `delete` exited {deleted.code} {deleted.lines('deleted')}; `sync` exited {synced.code}; "
    f"the message {'arrived' if has_come else 'is gone, and never arrived'}",
)
