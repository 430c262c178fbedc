"""Every node but one member is restored from a backup. That member starts a little later on its own disk, with every post of groups
that were made after the backup, and then the operator runs `new-history`. Its posts must be handed over like its texts (M5, B6).
Their authors never return; the admins, who read, put the records back.

--control: `new-history` runs before that member starts.
"""

import signal

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, group, need, verdict, within
from rig import back_up_everything, found, restore_images, run, settle

directory, relays, members = found()
away, *restored = machines = members + directory + relays
pairs = each(lambda _: (Worker(), Worker()), range(6), 3)
back_up_everything(machines)
each(lambda pair: group("team", pair[1], [pair[0]]), pairs, 3)
for author, admin in pairs:
    need(author.send("team", "post") and author.send(admin.address, "text"), "a send was not saved")
wait_for_all_copies(members)
each(lambda one: one.stop(signal.SIGKILL), machines, len(machines))
away.reboot()
restore_images(restored)
need(within(60, lambda: run("check").code == 0), "the restored network does not serve")


def new_history() -> None:
    need(within(60, lambda: run("network", "new-history", "--yes").code == 0), "no new history began")


def has_handed_over() -> bool:
    logs = list(away.data.glob("set-aside/*"))
    return len(logs) == len(list(restored[0].data.glob("groups/*"))) and all(
        (log / "handed-over").exists() for log in logs
    )


if CONTROL:
    need(within(60, lambda: run("node", "declare-lost", away.number()).code == 0), "it was not declared lost")
    new_history()
    need(within(60, lambda: run("check").code == 0), "the new history does not serve")
away.start()
is_marked = within(30, has_handed_over)
if not CONTROL:
    new_history()
settle()
within(60, lambda: all(each(lambda pair: pair[1]("sync") and "post" in pair[1].fetch(), pairs)))
texts, posts = (sum(text in admin.fetch() for _, admin in pairs) for text in ("text", "post"))
verdict(
    texts == posts == len(pairs),
    f"of {len(pairs)} saved texts and posts, {texts} and {posts} came; all logs were marked handed-over: {is_marked}",
)
