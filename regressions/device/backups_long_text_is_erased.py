"""A laptop has deleted the file of a message with a long text. A phone in low-data mode takes its backup, and then fetches the
message's head. The text must stay on the phone (V5). N3280.

--control: the phone is not in low-data mode.
"""

import os

from linked_kit import backup, history, linked, phrase, settle
from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
sender, laptop, text, file = Worker(), Worker(), os.urandom(10_000).hex(), ROOT / "map.bin"
file.write_bytes(os.urandom(400_000))
laptop("contact", "add", "sender", sender.address).must()
phone = linked(laptop)
settle(laptop, phone)
phone("low-data", "off" if CONTROL else "on").must()
sender("send", laptop.address, "-", "--file", file, "--keep-location", "--wait", stdin=text).must()
laptop("delete", laptop("fetch").must().lines("message")[0]["row"], "--file").must()
phone("restore", "--backup", backup(laptop), stdin=phrase(laptop)).must()
need([line["text"] for line in history(phone, "sender")] == [text], "the backup did not bring the text")
phone("sync").must()
kept = [line["text"] for line in history(phone, "sender")]
verdict(kept == [text], f"after a sync the phone's texts have {[len(one) for one in kept]} characters")
