"""Every node but one member is restored from a backup, which was made while the shards' earlier mail had all expired. That member is
declared lost and replaced, and returns with the only copy of later mail. It must hand that over, and delete nothing (M5, C18, B6).

--control: the shards had had no mail before the backup, so their logs are not compacted.
"""

import signal
import time

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, admit, found, restore_images, run, settle

directory, relays, members = found(settings=("--retention", "3s"))
away, *restored = machines = members + directory + relays
readers, number = each(lambda _: Worker(), range(8), 3), away.number()


def send_to_all(text: str) -> None:
    sender = Worker()
    need(all(sender.send(reader.address, text) for reader in readers), "a send was not saved")


if not CONTROL:
    send_to_all("long ago")
time.sleep(12)
run("network", "set", "--retention", "30m").must()
time.sleep(2)
for act in lambda one: one.tell(signal.SIGSTOP), Machine.back_up, lambda one: one.tell(signal.SIGCONT):
    each(act, machines)
send_to_all("after the backup")
time.sleep(3)
wait_for_all_copies(members)
each(lambda one: one.stop(signal.SIGKILL), machines, len(machines))
away.reboot()
restore_images(restored)
need(within(60, lambda: run("node", "declare-lost", number).code == 0), "it was not declared lost")
need(within(60, lambda: run("network", "new-history", "--yes").code == 0), "no new history began")
admit(Machine("new"))
settle().must()
time.sleep(10)
away.start()
within(40, lambda: all("after the backup" in texts for texts in each(Worker.fetch, readers)))
came = sum("after the backup" in reader.shown for reader in readers)
verdict(
    came == len(readers),
    f"{came} of {len(readers)} saved texts came; the member deleted {away.metric('replica_copies_deleted_total'):.0f} logs, "
    f"and set {len(list(away.data.glob('set-aside/*')))} aside",
)
