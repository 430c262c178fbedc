"""When two drivers carry one file, the mail that the later brings is shown.

Promise: CO4 and CO5 (a request can be sent "by one driver or several"; nothing is lost). Control: only the later file is opened.
"""

from camp import pack, take
from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
office, worker, early, late = Worker(), Worker(), Worker(), Worker()
worker("sync").must()
packed = pack(worker)
for driver, folder, words in (early, "early", "Stay where you are"), (late, "late", "Leave at once"):
    need(office.send(worker.address, words), "the office's mail was not saved")
    driver("courier", "carry", packed, "--out", ROOT / folder).must()
if not CONTROL:
    take(worker, ROOT / "early" / packed.name)
opened = take(worker, ROOT / "late" / packed.name).lines("opened")[0]
verdict(
    "Leave at once" in worker.shown,
    f"the later file counts as a repeat: {opened['is_repeat']}; the worker has {worker.shown}",
)
