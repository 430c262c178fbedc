"""Withdrawn words stay withdrawn (CW2) when a loss has mail sent again (M1), if the sending device can learn of the withdrawal.

There are two swarms. A laptop sends a message, and is shut. Its owner withdraws the message on their phone, which leaves word of
that for the laptop. The reader's swarm is lost, and the swarm with that word is not. The laptop syncs, and then the reader.
Nobody can choose where that word is kept, so six owners do this, and only those count whose laptops hear of the withdrawal.

--control: each laptop also syncs before the loss.
"""

import shutil

from fleet import swarms
from linked_kit import history, linked
from local_network import CONTROL, Worker, each, need, run, verdict, within

(lost, *kept), _ = swarms(14)
need(len(kept) == 1, "not two swarms")


def is_in_lost_swarm(worker: Worker) -> bool:
    bits = "".join(f"{'qpzry9x8gf2tvdw0s3jn54khce6mua7l'.index(letter):05b}" for letter in worker.address[3:])
    key = int(bits[8:264], 2).to_bytes(32, "big")
    need(postman.send(worker.address, "hello"), "mail does not flow")
    return any(key in log.read_bytes() for member in lost for log in member.folder.glob("data/groups/*/*.segment"))


def send_and_withdraw(_: int) -> Worker:
    laptop = Worker()
    phone = linked(laptop)
    need(laptop.send(reader.address, "WRONG: go north"), "no mail is saved")
    for one in laptop, phone, laptop, phone:
        one("sync")
    phone("withdraw", history(phone, reader.address)[0]["row"], "--wait").must()
    for one in phone, phone, *[laptop] * CONTROL:
        one("sync")
    return laptop


postman = Worker()
reader = next(one for one in (Worker() for _ in range(40)) if is_in_lost_swarm(one))
laptops = each(send_and_withdraw, range(6))
name = f"swarm{lost[0].listed()['swarm']}"
for member in lost:
    member.stop()
    shutil.rmtree(member.folder / "data")
for member in lost:
    member.start()
need(within(90, lambda: run("network", "accept-loss", name, "--yes").code == 0), "the loss was not accepted")
run("network", "status", "--wait", "60s").must()
each(lambda laptop: [laptop("sync") for _ in range(3)], laptops)
knowing = [laptop for laptop in laptops if history(laptop, reader.address)[0]["withdrawn"]]
need(knowing, "no laptop heard of the withdrawal")
reader("sync")
standing = [line["text"] for one in knowing for line in history(reader, one.address) if line["text"]]
verdict(
    not standing,
    f"{len(knowing)} laptops show their message as withdrawn; from those, these words stand for the reader: {standing}",
)
