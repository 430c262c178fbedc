"""A lead deletes a finished roll call on their phone. A worker then asks for help. The lead's laptop fetches that and runs `drop`.
The phone must get the call for help (H4), and that must bring its board back (H5).

--control: the phone does not delete the call.
"""

from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, need, up, verdict
from office import sync

up()
laptop, worker = Worker(), Worker()
group("convoy", laptop, [worker])
phone = linked(laptop)
laptop("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
sync(worker)
worker("roll-call", "safe", "--wait").must()
settle(laptop, phone)
if not CONTROL:
    phone("roll-call", "delete", 1).must()
worker("roll-call", "need-help", "--note", "Under fire", "--wait").must()
sync(laptop)
laptop("drop").must()
settle(laptop, phone)
there, here = ([one["kind"] for one in device("needs").must().lines("need")] for device in (laptop, phone))
need("help" in there, "the laptop never had the call for help")
verdict("help" in here, f"the phone's needs are {here}")
