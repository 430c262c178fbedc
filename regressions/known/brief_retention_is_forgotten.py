"""The operator shortens the retention to delete old mail, and sets it back as soon as that is gone. The swarm is then lost.
"Mail that had expired before the loss stays gone" (docs/worker/lost-mail.md; C4). This is what is left of N1807.

--control: the short retention lasts for over one step of the directory's time, which is up to an hour, and here 30 s.
"""

import time

from burning import burn
from local_network import CONTROL, Worker, need, run, swarm, verdict, within

members = swarm()
run("network", "set", "--retention", "420s", "--yes").must()
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "old"), "mail does not flow")
time.sleep(95)
run("network", "set", "--retention", "5s", "--yes").must()
need(within(15, lambda: not reader.restored().fetch()), "the mail never expired")
time.sleep(35 if CONTROL else 0)
run("network", "set", "--retention", "420s").must()
time.sleep(2)
burn(members)
for _ in range(2):
    sender("sync")
got = reader.fetch()
verdict(not got, f"after the operator deleted the mail, and a loss, its reader gets {got}")
