"""`roll-call delete` "keeps only whether you were safe, and when" (docs/coordinator/roll-call.md). A loss shows what the device still has:
what it sends again must have no note or position.

--control: the answer has neither.
"""

import shutil

from linked_kit import settle
from local_network import CONTROL, NET, ROOT, need, run, up, verdict, within
from office import office, sync

up()
registrar, ann = office("E1,Ann,Goma,\n")
registrar("roll-call", "start", "all-staff", "Are you safe?", "--wait").must()
sync(ann)
run("local", "down", "--dir", NET).must()
shutil.copytree(NET / "nodes", ROOT / "nodes", ignore=shutil.ignore_patterns("*.socket", "*.sock"))
run("local", "up", "--dir", NET).must()
details = [] if CONTROL else ["--note", "In the church", "--position", "-1.68,29.23"]
ann("roll-call", "need-help", *details, "--wait").must()
ann("roll-call", "delete", 1).must()
run("local", "down", "--dir", NET).must()
shutil.rmtree(NET / "nodes")
shutil.copytree(ROOT / "nodes", NET / "nodes")
run("local", "up", "--dir", NET).must()
run("network", "new-history", "--yes").must()
run("network", "status", "--wait", "40s")
registrar("sync")
need(registrar("roll-call", "board").must().lines("board_entry")[0]["state"] != "needs_help", "nothing was lost")


def on_the_board() -> dict:
    settle(ann, registrar)
    return registrar("roll-call", "board").must().lines("board_entry")[0]


need(within(60, lambda: on_the_board()["state"] == "needs_help"), "the answer was not sent again")
entry = on_the_board()
verdict(
    not entry["note"] and not entry["position"], f"sent again: {entry['state']}, {entry['note']!r}, {entry['position']}"
)
