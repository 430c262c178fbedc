"""What a `fetch` printed before it was killed in mid-batch is not new to the next program. N1270. Control: it is not killed."""

import subprocess
import time

from local_network import CONTROL, Worker, need, spawn, up, verdict

COUNT = 40
up()
sender, reader = Worker(), Worker()
for number in range(COUNT):
    sender("send", reader.address, f"{number} {'word ' * 1000}", "--timeout", 0).must()
sender("sync").must()
reader("sync").must()
fetch = spawn("--home", reader.home, "--json", "fetch", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
assert fetch.stdout
printed = [fetch.stdout.readline() for _ in range(3)]
if not CONTROL:
    time.sleep(2)
    fetch.kill()
    fetch.wait()
printed += fetch.stdout.readlines()
fetch.wait()
need(CONTROL or len(printed) < COUNT, "its pipe did not hold it up")
new = reader("status").must().lines("status")[0]["new"]
# A kill may come between one line and its mark.
verdict(
    0 <= new - (COUNT - min(COUNT, len(printed))) <= 1, f"{len(printed)} of {COUNT} were printed, and {new} are new"
)
