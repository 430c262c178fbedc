"""A post is saved, and its group then changes 70 times, as `all-staff` does while people enrol. The swarm's loss is accepted while one member is
off, and the admin vouches and adds one more. That member returns with the post, which must reach its reader (M5, B6). Its author never returns.

--control: the group changes 6 times.
"""

import shutil
import signal

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, group, need, verdict, within
from rig import Machine, admit, found, run, settle

_, _, (away, *burnt) = found()
admin, author, reader, last, *newcomers = each(lambda _: Worker(), range(4 + (6 if CONTROL else 70)), 3)
group("team", admin, [author, reader])
need(author.send("team", "post") and author.send(reader.address, "text"), "a send was not saved")
for newcomer in newcomers:
    admin("group", "add", "team", newcomer.address, "--wait").must()
number = away.number()
wait_for_all_copies([away, *burnt])
each(lambda one: one.stop(signal.SIGKILL), [away, *burnt])
for one in burnt:
    shutil.rmtree(one.data)
    one.start()
need(within(30, lambda: run("node", "declare-lost", number).code == 0), "it was not declared lost")
admit(Machine("new"))
need(within(90, lambda: run("network", "accept-loss", "swarm1", "--yes").code == 0), "no loss was accepted")
settle().must()
need(within(30, lambda: admin("sync") and admin("group", "vouch", "team", "--wait").code == 0), "nobody vouched")
admin("group", "add", "team", last.address, "--wait").must()
away.start()
shards = len(list(burnt[0].data.glob("groups/*")))
is_marked = within(60, lambda: len(list(away.data.glob("set-aside/*/handed-over"))) == shards)
came = within(15, lambda: reader("sync") and "post" in reader.fetch())
need("text" in reader.shown, "the text was not handed over")
verdict(came, f"the text came, and the post: {came}; every log is marked handed-over: {is_marked}")
