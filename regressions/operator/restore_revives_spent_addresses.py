"""The network is backed up, gains a directory node, and moves to new addresses with `network renumber`. The move is rolled back: every node is
restored from the backup, and runs at its old address. The operator follows docs/operator/recovery.md, "Everything was restored": `new-history`,
and then admits the later node again "with empty data folders". The network must work, also after the nodes' next restart (O14, O15). N3241.

--control: the later node's `keys/addresses` is deleted too.
"""

import shutil
import signal
import time

import fleet
from fleet import IP, Machine, found, op, settle
from local_network import CONTROL, NET, ROOT, Worker, each, need, verdict, within

directory, relays, storage = found()
machines = directory + relays + storage
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "waiting"), "mail does not flow")
each(lambda one: one.process.send_signal(signal.SIGSTOP), machines)
each(Machine.back_up, machines)
each(lambda one: one.process.send_signal(signal.SIGCONT), machines)
later = [Machine("later", "directory")]
for one in later:
    one.start()
    op("network", "admit", one.folder).must()
    settle().must()

moved = directory + storage + later
each(Machine.stop, moved)
for one in moved:
    settings = one.folder / "node.toml"
    settings.write_text(settings.read_text().replace(one.address, f"{IP}:{next(fleet._ports)}"))
    op("config", "check", "--dir", one.folder).must()
    one.start()
time.sleep(2)
op("network", "renumber", *(one.folder for one in moved)).must()
need(within(20, lambda: not settle().code), "the move did not work")

each(Machine.switch_off, machines + later)
each(Machine.restore, machines)
if CONTROL:
    (later[0].folder / "keys" / "addresses").unlink()
each(Machine.start, machines)
op("network", "find", ROOT / "backup" / directory[0].name).must()
history = op("network", "new-history", "--yes")
for one in later:
    history.must()
    settle().must()
    shutil.rmtree(one.folder / "data")
    shutil.copy(NET / "network.toml", one.folder)
    one.start()
    op("network", "admit", one.folder).must()
    time.sleep(4)
    op("network", "status")
    # It reads the list from its disk again, and passes it on. Links that are open outlive that.
    one.stop()
    one.start()
    time.sleep(4)
    op("network", "status")
    each(Machine.stop, machines + later)
    each(Machine.start, machines + later)
    time.sleep(3)
within(60, lambda: not op("network", "status").code)
status = op("network", "status", "--wait", "60s")
change = op("network", "set", "--replace-after", "20m")
is_read, is_saved = within(30, lambda: "waiting" in reader.fetch()), sender.send(reader.address, "new")
verdict(
    is_read and is_saved and not status.code and not change.code,
    f"status exits with {status.code}, a change with {change.code}; waiting mail is read: {is_read}; new mail is saved: {is_saved}",
)
