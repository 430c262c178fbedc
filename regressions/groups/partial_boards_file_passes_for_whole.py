"""A call for help brings a deleted board back, without the silent. Its CSV file must say that people are missing (H4).

--control: the call is not deleted.
"""

from local_network import CONTROL, ROOT, Worker, group, up, verdict
from office import sync

up()
lead, worker, silent = Worker(), Worker(), Worker()
group("convoy", lead, [worker, silent])
lead("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
if not CONTROL:
    lead("roll-call", "delete", 1).must()
sync(worker)
worker("roll-call", "need-help", "--wait").must()
sync(lead)
lead("roll-call", "board", "--csv", ROOT / "board.csv").must()
sheet = (ROOT / "board.csv").read_text()
verdict(silent.address in sheet or "missing" in sheet, f"the file has {sheet.splitlines()[1:]}")
