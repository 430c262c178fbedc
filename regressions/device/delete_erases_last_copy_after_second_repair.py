"""A repair loses nothing. Later the store is damaged again, and that repair loses saved mail, which `damaged-1-mail.db` still has.
Deleting another message must not erase that last copy. N2822.

--control: nothing is deleted.
"""

import shutil

from local_network import CONTROL, Worker, need, up, verdict
from office import copy_of
from owner import crash


def texts(worker: Worker) -> list[str]:
    return [line["text"] for line in worker("history", amina.address, "--limit", 500).lines("message")]


def damage(start: int, length: int) -> None:
    crash(bob.home)
    with open(bob.home / "mail.db", "r+b") as store:
        store.seek(start)
        store.write(bytes(length))


up()
amina, bob = Worker(), Worker()
for number in range(20):
    need(bob.send(amina.address, f"report {number}"), "not saved")
damage(0, 16)
first = bob("repair")
need(len(texts(bob)) == 20, f"the first repair lost mail: {first}")
damage(0, (bob.home / "mail.db").stat().st_size)
second = bob("repair")
need(not texts(bob), f"the second repair lost nothing: {second}")
need(bob.send(amina.address, "a typo"), "not saved")
if not CONTROL:
    bob("delete", bob("history", amina.address).lines("message")[0]["row"]).must()
aside, best = sorted(bob.home.glob("damaged-*-mail.db")), 0
for store in aside:
    copy = copy_of(bob)
    for file in copy.home.glob("mail.db*"):
        file.unlink()
    for file in bob.home.glob(f"{store.name}*"):
        shutil.copy(file, copy.home / file.name.split("-", 2)[2])
    copy("repair")
    best = max(best, len(texts(copy)))
verdict(best == 20, f"{[store.name for store in aside]} stay, and give back {best} of the 20 lost messages")
