"""Every node is restored from a backup, except one of a swarm's seven members, which is off and is declared lost. After `new-history` it
returns with the only copy of later mail, while another member has been off for a minute and so is a learner. It must set its logs aside
and hand that mail over, and never delete them (M5, C18, B6).

--control: no other member is off.
"""

import signal
import time

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, found, restore_images, run, settle

directory, relays, members = found(storage=7)
away, *restored = machines = members + directory + relays
readers, number = each(lambda _: Worker(), range(8), 3), away.number()


def send_to_all(text: str, times: int) -> None:
    sender = Worker()
    need(all(sender.send(reader.address, text) for reader in readers * times), "a send was not saved")


for act in lambda one: one.tell(signal.SIGSTOP), Machine.back_up, lambda one: one.tell(signal.SIGCONT):
    each(act, machines)
send_to_all("after the backup", 1)
time.sleep(3)
wait_for_all_copies(members)
each(lambda one: one.stop(signal.SIGKILL), machines, len(machines))
away.reboot()
restore_images(restored)
need(within(60, lambda: run("node", "declare-lost", number).code == 0), "it was not declared lost")
need(within(60, lambda: run("network", "new-history", "--yes").code == 0), "no new history began")
settle().must()
if not CONTROL:
    restored[0].stop()
send_to_all("after the restore", 3)
time.sleep(65)
away.start()
within(40, lambda: all("after the backup" in texts for texts in each(Worker.fetch, readers)))
came = sum("after the backup" in reader.shown for reader in readers)
verdict(
    came == len(readers),
    f"{came} of {len(readers)} saved texts came; the member deleted {away.metric('replica_copies_deleted_total'):.0f} logs, "
    f"and set {len(list(away.data.glob('set-aside/*')))} aside",
)
