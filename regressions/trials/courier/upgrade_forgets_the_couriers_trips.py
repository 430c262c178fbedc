"""A device that depends on couriers still knows how far behind it is after an upgrade (CO7), and forgets the keys to an
unopened file once it has packed 32 more (CO8). $SWARMPOST_0_7 names the last release.

The last release is used once more at the end, only to see whether the device still has those keys.
Control: the newest program does everything.
"""

import os

import local_network as kit
from camp import carry, pack, queue, trip
from local_network import CONTROL, Worker, need, run, up, verdict
from owner import crash

NEW, OLD = kit.PROGRAM, kit.PROGRAM if CONTROL else os.environ.get("SWARMPOST_0_7", "")
need(OLD, "$SWARMPOST_0_7 names no build")

kit.PROGRAM = OLD
up()
worker, driver = Worker(), Worker()
worker("sync").must()
trip(driver, worker, "--size", 2)
need(driver.send(worker.address, "secret"), "the text was not saved")
queue(worker, "send", driver.address, "waits")
[unopened] = carry(driver, pack(worker, "--size", 2))
need(worker("status").must().lines("status")[0]["courier"]["complete_to"], "there was no date before the upgrade")

run("local", "down", "--dir", kit.NET).must()
crash(worker.home)
kit.PROGRAM = NEW
run("local", "up", "--dir", kit.NET).must()
delay = worker("status").must().lines("status")[0]["courier"]
for _ in range(40):
    pack(worker, "--size", 2).unlink()
crash(worker.home)
kit.PROGRAM = OLD
still_opens = "secret" in worker("courier", "open", unopened).out
crash(worker.home)
kit.PROGRAM = NEW
verdict(
    bool(delay) and not still_opens,
    f"`status` has {delay} for the courier; after 40 more files the old one still opens: {still_opens}",
)
