"""What an open page calls queued is sent, though the home was put back from a backup under it; or the page refuses it.
Promises: U4, W4. Control: the backup is not put back."""

import shutil
import time

from local_network import CONTROL, ROOT, Worker, need, up, verdict
from rig import OFFLINE, Page, at, say

up()
reader, lost = Worker(), []
for what in "the whole home", "only mail.db":
    sender = Worker()
    sender("contact", "add", "reader", reader.address).must()
    need(sender.send("reader", "first"), "the first send was not saved")
    backup = shutil.copytree(sender.home, ROOT / what)
    page = Page(sender, OFFLINE)
    key = page.ask("state")["conversations"][0]["key"]
    if not CONTROL and what == "the whole home":
        shutil.rmtree(sender.home, ignore_errors=True)
        shutil.copytree(backup, sender.home, dirs_exist_ok=True)
    elif not CONTROL:
        for path in sender.home.glob("mail.db*"):
            path.unlink()
        shutil.copy(backup / "mail.db", sender.home)
    time.sleep(3)
    page.write(key, what)
    time.sleep(1)
    stretch = {"conversation": list(bytes.fromhex(key)), "at": None, "before": 10, "from": 0, "text_bytes": 999}
    states = [line["state"] for line in page.call("Thread", stretch) or [] if line["text"] == what]
    page.process.terminate()
    say(f"the page showed {states}, and ended with {page.process.wait()}")
    synced = at(sender, "sync")
    lost += [what] * (bool(states) and what not in reader.fetch() and synced.code == 0)
verdict(not lost, f"shown as queued, never sent, and `sync` exits 0: {len(lost)} of 2 {lost}")
