"""A worker's own address is not taken for somebody else's. Control: they give the other person's."""

from local_network import CONTROL, Worker, up, verdict

up()
worker, amina = Worker(), Worker()
code = worker("contact", "add", "Amina", (amina if CONTROL else worker).address).code
is_saved = worker.send("Amina", "the road is closed")
verdict(bool(amina.fetch()) if is_saved else code == 2, f"`contact add` exits {code}; a message is saved: {is_saved}")
