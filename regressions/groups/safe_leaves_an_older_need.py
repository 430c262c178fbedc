"""A worker asks for help, and answers the next call with "safe". That ends their calls for help (H2).

--control: the second call is made before they ask.
"""

from local_network import CONTROL, up, verdict
from office import office, sync

up()
registrar, ann = office("E1,Ann,Goma,\n")
for number in 1, 2:
    registrar("roll-call", "start", "all-staff", "Are you safe?", "--wait").must()
    sync(ann)
    if number == 1 + CONTROL:
        ann("roll-call", "need-help", "--wait").must()
ann("roll-call", "safe", "--wait").must()
sync(registrar)
states = [registrar("roll-call", "board", number).must().lines("board_entry")[0]["state"] for number in (1, 2)]
verdict(states == ["safe", "safe"], f"Ann last said safe, and the boards say {states}")
