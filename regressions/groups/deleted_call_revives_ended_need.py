"""An answer of "safe" ends your calls for help, on any device (H2, H3). A laptop withholds a call for help from a revoked caller. The
worker says "safe" on their phone, both sync, and the finished call is deleted on the laptop. The reinstated caller's board must say safe.

--control: the call is not deleted.
"""

from linked_kit import settle
from local_network import CONTROL, up, verdict
from withheld_kit import withholding

up()
registrar, lead, laptop, phone = withholding()
phone("roll-call", "safe", "--wait").must()
settle(phone, laptop)
if not CONTROL:
    laptop("roll-call", "delete", 2).must()
registrar("staff", "reinstate", "E1", "--wait").must()
settle(laptop, lead)
state = lead("roll-call", "board").must().lines("board_entry")[0]["state"]
verdict(state == "safe", f"the worker last said safe, and the lead's board says {state}")
