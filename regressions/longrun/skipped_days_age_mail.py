"""`World.passes` ages mail, without which `upload_over_days_never_ends` has no trigger. This judges the kit.

Control: less than the retention passes, and the mail must still be there.
"""

from days import DAY, HOUR, World
from local_network import CONTROL, Worker, need, run, verdict

world = World()
run("network", "set", "--retention", "1d", "--yes").must()
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "old"), "the message was not saved")
world.passes(20 * HOUR if CONTROL else DAY + 4 * HOUR)
verdict(reader.fetch() == ["old"] * CONTROL, f"the reader gets {reader.shown}")
