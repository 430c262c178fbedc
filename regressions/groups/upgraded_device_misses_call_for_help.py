"""After a `drop`, a caller's other devices are told of calls for help (H4). The laptop that fetches and drops one is still on
0.5.0, and the phone has been upgraded. Then the laptop is upgraded too, and must keep its board.

--control: the laptop has been upgraded too.
"""

import os
import subprocess

from linked_kit import linked, settle
from local_network import CONTROL, Result, Worker, group, need, up, verdict

OLD = os.environ.get("SWARMPOST_0_5", "")
need(OLD, "$SWARMPOST_0_5 names no build")


class Earlier(Worker):
    def __call__(self, *words: object, stdin: str = "") -> Result:
        line = [OLD, "--home", str(self.home), "--json", *map(str, words)]
        ended = subprocess.run(line, input=stdin, capture_output=True, text=True)
        return Result(ended.returncode, ended.stdout, ended.stderr)


up()
laptop, member = Worker() if CONTROL else Earlier(), Worker()
group("team", laptop, [member])
phone = linked(laptop)
laptop("roll-call", "start", "team", "Are you safe?", "--wait").must()
settle(laptop, phone, member)
member("roll-call", "need-help", "--note", "at the clinic", "--wait").must()
laptop("fetch").must()
laptop("drop").must()
settle(laptop, phone)
states = [it("roll-call", "board").must().lines("board_entry")[0]["state"] for it in (laptop, phone)]
upgraded = Worker.__call__(laptop, "roll-call", "board").must().lines("board_entry")[0]
verdict(
    [*states, upgraded["state"]] == ["needs_help"] * 3 and upgraded["note"] == "at the clinic",
    f"the laptop's board and the phone's say {states}, and the upgraded laptop's {upgraded['state']}",
)
