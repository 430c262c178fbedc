"""An answer of "safe" ends your calls for help, on any of your devices (H3). A laptop withholds a call for help from a revoked
caller, and goes off. The worker says "safe" on their phone, and the caller is reinstated. The laptop then hears of both in one visit,
in either order. That caller's board must end as safe.

--control: the laptop says "safe" itself.
"""

from linked_kit import settle
from local_network import CONTROL, up, verdict
from withheld_kit import withholding

up()
registrar, lead, laptop, phone = withholding()
(laptop if CONTROL else phone)("roll-call", "safe", "--wait").must()
settle(phone)
registrar("staff", "reinstate", "E1", "--wait").must()
settle(laptop, lead)
state = lead("roll-call", "board").must().lines("board_entry")[0]["state"]
verdict(state == "safe", f"the worker last said safe, and the lead's board says {state}")
