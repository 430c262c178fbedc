"""Two devices have each saved one file under one `--id`, and the first deletes it. The swarm is lost.
The second device still has the file, so the reader must get it (M1, B6).

--control: the first device does not connect after the loss.
"""

from burning import burn
from local_network import CONTROL, Worker, swarm, verdict, within
from rig import random_file

members = swarm()
phone, reader, file = Worker(), Worker(), random_file(100_000)
laptop = phone.restored()
laptop("sync").must()
reader("contact", "add", "sender", phone.address).must()
for device in phone, laptop:
    device("send", reader.address, "the survey", "--file", file, "--keep-location", "--wait", "--id", "survey").must()
phone("delete", phone("history", reader.address).must().lines("message")[0]["row"], "--file").must()
burn(members)
for _ in range(0 if CONTROL else 2):
    phone("sync")


def has_file() -> bool:
    laptop("sync")
    reader.fetch()
    return any(path.read_bytes() == file.read_bytes() for path in reader.home.rglob("*.bin"))


verdict(within(30, has_file), f"both devices have synced; the reader got {reader.shown}")
