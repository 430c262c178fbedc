"""A file is saved under an `--id`, and deleted from its sender's device. The swarm is lost. The
sender's other device then sends that file under that `--id`. If it is told `saved`, the reader must get the file (C1, C11, C30).

--control: the first device does not connect after the loss.
"""

from burning import burn
from local_network import CONTROL, Worker, swarm, verdict
from rig import at, random_file

members = swarm()
phone, reader, file = Worker(), Worker(), random_file(100_000)
laptop = phone.restored()
laptop("sync").must()
reader("contact", "add", "sender", phone.address).must()
words = "send", reader.address, "the survey", "--file", file, "--keep-location", "--wait", "--id", "survey"
phone(*words).must()
phone("delete", phone("history", reader.address).must().lines("message")[0]["row"], "--file").must()
burn(members)
for _ in range(0 if CONTROL else 2):
    phone("sync")
code = at(laptop, *words).code
shown = [reader.fetch() for _ in range(2)][-1]
has_file = any(path.read_bytes() == file.read_bytes() for path in reader.home.rglob("*.bin"))
verdict(has_file or code == 2, f"`send --wait` exited with {code}; the reader got {shown}, and the file: {has_file}")
