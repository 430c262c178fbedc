"""After a loss, a device does not report as failed, or advise sending again, words that its owner withdrew on another device. A file whose caption
was corrected there still reaches its reader. Control: the first device made both changes."""

import os

from burning import burn
from linked_kit import history, linked, settle
from local_network import CONTROL, ROOT, Worker, need, swarm, verdict

members = swarm()
laptop, reader = Worker(), Worker()
phone = linked(laptop)
(ROOT / "map.txt").write_text(os.urandom(20_000).hex())
need(laptop.send(reader.address, "NORTH", 60), "no mail is saved")
laptop("send", reader.address, "The mop", "--file", ROOT / "map.txt", "--wait").must()
settle(laptop, phone)
device = laptop if CONTROL else phone
order, map_ = (line["row"] for line in history(device, reader.address))
device("withdraw", order, "--wait").must()
device("correct", map_, "The map", "--wait").must()
settle(phone, laptop)
need(history(laptop, reader.address)[0]["withdrawn"], "the laptop never heard of the withdrawal")
burn(members)
told = laptop("sync", "--timeout", 60)
print("sync:", told.code, told.err)
for line in history(laptop, reader.address)[:2]:
    print({key: line[key] for key in ("row", "state", "resend", "reason", "may_resend", "withdrawn")})
    if told.code:
        print("resend:", (again := laptop("resend", line["row"])).code, again.err)
laptop("sync", "--timeout", 60)
settle(laptop, phone, reader)
reader.fetch()
lines = history(reader, laptop.address)
standing, files = [it["text"] for it in lines if it["text"]], [it["file"]["name"] for it in lines if it["file"]]
verdict(
    (told.code, standing, files) == (0, ["The map"], ["map.txt"]),
    f"sync exits {told.code}; the reader has {standing} and {files}",
)
