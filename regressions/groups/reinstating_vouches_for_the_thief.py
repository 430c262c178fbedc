"""A revoked person's later mail bears no name and cannot be urgent (E6), and their "safe" ends no call for help (H5). Bob asks
for help, and his phone is seized and revoked. The thief writes to Ann, and says "safe". Bob is back, and does as docs/coordinator/staff.md
says: `sign-out --phrase`, and then `staff reinstate`. Only then does Ann connect.

--seen: she had fetched the thief's text before that, and now looks at her history.
--control: Bob is not reinstated.
"""

import sys

from linked_kit import phrase
from local_network import CONTROL, Worker, up, verdict
from office import office, sync

up()
registrar, ann, phone = office("E1,Ann,Goma,Water\nE2,Bob,Goma,Water\n")
sync(registrar, ann, phone)
words = phrase(phone)
ann("group", "create", "convoy", "Bob", "--wait").must()
ann("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
sync(phone)
phone("roll-call", "need-help", "--wait").must()
sync(ann)
registrar("staff", "revoke", "E2", "--wait").must()
phone("send", "Ann", "Take the bridge road", "--urgent", "--timeout", 0).must()
phone("roll-call", "safe", "--wait").must()
phone("sync")
if "--seen" in sys.argv:
    ann("fetch").must()
Worker(words)("sign-out", "--phrase", stdin=words).must()
if not CONTROL:
    registrar("staff", "reinstate", "E2", "--wait").must()
sync(registrar, ann, ann)
line = ann("history", phone.address).must().lines("message")[-1]
shown = {name: line.get(name) for name in ("text", "from_name", "doubt", "urgent")}
state = ann("roll-call", "board").must().lines("board_entry")[0]["state"]
verdict(not shown["from_name"] and state == "needs_help", f"Ann sees {shown}, and her board says {state}")
