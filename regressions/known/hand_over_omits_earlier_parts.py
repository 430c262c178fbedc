"""A file's upload begins before the storage nodes' backup, and is saved after it. Four members go back to that backup, and the loss is
accepted. The fifth returns with the whole file, over a retention later. It must hand the file over as it does a text (M5, B6, C18).

--control: the upload begins after the backup.
"""

import signal
import subprocess
import time

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, admit, found, random_file, restore_images, run, settle, spawn

RETENTION, BYTES = 25, 20_000_000
_, _, (away, *restored) = found()
run("network", "set", "--retention", f"{RETENTION}s", "--yes").must()
sender, reader, file, number = Worker(), Worker(), random_file(BYTES), away.number()
reader("contact", "add", "sender", sender.address).must()
words = "send", reader.address, "the survey", "--file", file, "--keep-location", "--wait"


def stored() -> int:
    return sum(path.stat().st_size for path in restored[0].data.glob("groups/*/*.segment"))


if not CONTROL:
    first_visit = spawn("--home", sender.home, *words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while stored() < 500_000 and first_visit.poll() is None:
        time.sleep(0.002)
    first_visit.kill()
    first_visit.wait()
    time.sleep(1)
    need(500_000 <= stored() < BYTES, "the upload was not cut short")
for act in lambda one: one.tell(signal.SIGSTOP), Machine.back_up, lambda one: one.tell(signal.SIGCONT):
    each(act, restored)
sender(*(words if CONTROL else ["sync"])).must()
need([line["state"] for line in sender("history", reader.address).lines("message")] == ["saved"], "it was not saved")
need(sender.send(reader.address, "a text"), "the text was not saved")
time.sleep(2)
wait_for_all_copies([away, *restored])
each(lambda one: one.stop(signal.SIGKILL), [away, *restored])
restore_images(restored)
need(within(30, lambda: run("node", "declare-lost", number).code == 0), "it was not declared lost")
admit(Machine("new"))
need(within(90, lambda: run("network", "accept-loss", "all", "--yes").code == 0), "no loss was accepted")
settle().must()
time.sleep(RETENTION + 12)
away.start()
need(within(30, lambda: "a text" in reader.fetch()), "nothing was handed over")
has_come = within(8, lambda: "the survey" in reader.fetch())
verdict(has_come, f"of a saved file and a saved text, the reader got {reader.shown}")
