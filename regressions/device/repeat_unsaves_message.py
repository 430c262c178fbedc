"""A message that was saved and read stays `saved` when its `send --id` is run again offline, and when that is cancelled.
Control: the command is not repeated."""

from local_network import CONTROL, Worker, need, up, verdict

up()
sender, reader = Worker(), Worker()


def states() -> list[str]:
    return [line["state"] for line in sender("history", reader.address).must().lines("message")]


row = sender("send", reader.address, "first", "--id", "report", "--wait").must().lines("sent")[0]["row"]
need("first" in reader.fetch() and states() == ["saved"], "the text was not saved and read")
if not CONTROL:
    sender("send", reader.address, "first", "--id", "report", "--timeout", 0).must()
repeated = states()
sender("cancel", row)
given_up = states()
verdict(repeated == given_up == ["saved"], f"history calls the text that was read {repeated}, and then {given_up}")
