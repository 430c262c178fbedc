"""A revoked colleague's device sets a timer, which its reader rightly ignores. He is reinstated, and the reader writes to him
with no timer showing. Those messages must stay (T5, "each message keeps the timer that its author saw").

--control: no timer is set.
"""

import json
import time

from linked_kit import history
from local_network import CONTROL, need, up, verdict
from office import office, sync

up()
registrar, john, zoe, _ = office("1,John,Goma,Convoy\n2,Zoe,Goma,Convoy\n3,Carol,Goma,\n")
registrar("staff", "revoke", "1", "--wait").must()
sync(zoe)
time.sleep(2)
if not CONTROL:
    john("timer", zoe.address, "3s").must()
john("send", zoe.address, "from the seized phone", "--wait")
need("from the seized phone" in zoe.fetch(), "the letter did not come")
line = json.loads(zoe("send", john.address, "where are you?", "--timeout", 0).must().out)
need(line["disappears_after"] is None, "the timer was taken at once")
registrar("staff", "reinstate", "1", "--wait").must()
zoe("sync"), zoe("sync")
zoe("send", "John", "the report", "--wait").must()
before = [
    (one["text"], one["state"], one["disappears_after"]) for one in history(zoe, "John") if one["from"] == zoe.address
]
# Any lock that Zoe's device reads will do.
registrar("staff", "revoke", "3", "--wait").must()
sync(zoe, zoe)
time.sleep(6)
left = [one["text"] for one in history(zoe, "John") if one["from"] == zoe.address]
verdict(len(left) == 2, f"Zoe's own messages were {before}, and are now {left}")
