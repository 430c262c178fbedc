"""A worker's laptop fetches a file, and frees its room with `delete --file`. Their phone, which is in use but has not synced since,
takes the laptop's backup. Deleting affects one device (V5), and the file is saved and unexpired, so the phone must still get it.

--control: the phone does not take the backup.
"""

import os

from linked_kit import backup, history, linked, phrase, settle
from local_network import CONTROL, ROOT, Worker, up, verdict

up()
sender, laptop = Worker(), Worker()
laptop("contact", "add", "sender", sender.address).must()
phone = linked(laptop)
settle(laptop, phone)
file = ROOT / "map.bin"
file.write_bytes(os.urandom(200_000))
sender("send", laptop.address, "The map", "--file", file, "--wait").must()
laptop("delete", laptop("fetch").must().lines("message")[0]["row"], "--file").must()
if not CONTROL:
    phone("restore", "--backup", backup(laptop), stdin=phrase(laptop)).must()
phone("sync").must()
[message] = history(phone, "sender")
saved = phone("save", message["row"])
verdict(saved.code == 0, f"on the phone the file is {message['file']['state']}, and `save` exits with {saved.code}")
