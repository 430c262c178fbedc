"""An organisation on 0.6.0 is upgraded in the order of CHANGELOG.md, with mail flowing, a roll call open and work queued. Every node, home and
operator's folder is killed again and again in its first start. Nothing is lost, repeated or reordered, nobody who was shut out gets back in,
and the new features work on the old mail. Control: no kills. Needs cc and $SWARMPOST_0_6."""

import os
import random
import shutil
import signal
import subprocess
import threading
from collections import Counter
from pathlib import Path

from crew import Crew, Person
from fleet import Machine, found, op, run, settle, spawn
from local_network import CONTROL, NET, PROGRAM, ROOT, each, need, verdict, within
from owner import crash
from releases import OLD

SHIM, source = ROOT / "kill_at.so", Path(__file__).resolve().parents[3] / "regressions/operator/kill_at.c"
need(subprocess.run(["cc", "-shared", "-fPIC", "-o", SHIM, source, "-ldl"]).returncode == 0, "the shim did not build")
wrong, kills = {}, Counter()


class Staff(Person):
    def __init__(self, name, *start, stdin=""):
        self.name, self.program, self.busy, self.home = name, OLD, threading.RLock(), ROOT / name
        self.shown, self.files, self.notices, self.codes = [], {}, [], Counter()
        self(*start or ("init", "--invite", ROOT / "invites" / name), stdin=stdin).must()
        self.address = self("address").must().lines("address")[0]["address"]

    def fetch(self, timeout=3):
        """A locked home writes files only where it is told to."""
        with self.busy:
            self.take(self("fetch", "--timeout", timeout, "--downloads", ROOT / f"{self.name}-downloads"))
        return self.shown

    def second(self, name):
        return Staff(
            name, "restore", "--invite", NET / "invite", stdin=self("phrase").must().lines("phrase")[0]["phrase"]
        )

    def history(self, who):
        return self("history", who, "--limit", 100_000).lines("message")


def expect(what, got, wanted):
    if got != wanted:
        wrong[what] = got, wanted


def sync(*devices):
    for device in devices:
        device("sync", "--timeout", 60).must()


def until_not_killed(what, *words):
    for at in [] if CONTROL else range(1, 60):
        env, quiet = {"LD_PRELOAD": str(SHIM), "KILL_AT": str(at)}, subprocess.DEVNULL
        if not spawn(PROGRAM, *words, env=env, stdout=quiet, stderr=quiet).wait():
            return
        kills[what] += 1


def start_new(machine):
    for at in [] if CONTROL else sorted(random.sample(range(1, 40 if machine.role == "storage" else 12), 6)):
        machine.env = {"LD_PRELOAD": str(SHIM), "KILL_AT": str(at)}
        machine.start(PROGRAM)
        within(3, lambda: not machine.running())
        expect(f"{machine.name} exits", machine.stop(signal.SIGKILL), -signal.SIGKILL)
        kills[machine.role] += 1
    machine.env = {}
    machine.start(PROGRAM)


def known_to(device):
    """What a device shows without connecting."""
    talks = [other.address for other in staff if other.address != device.address] + ["team", "Water", "all-staff"]
    rows = [line for talk in talks for line in device.history(talk) if not line["text"].startswith("Roll call")]
    return (
        sorted((line["row"], line["id"], line["state"], line["text"]) for line in rows if line["text"]),
        [(line["id"], line["state"], line["address"]) for line in device("staff", "list").lines("colleague")],
        [(line["number"], line["text"]) for line in device("roll-call", "list").lines("roll_call")],
        len(device("outbox").lines("message")),
    )


def switch(device):
    with device.busy:
        for _ in range(3 * (device in staff)):
            crew.send(device, wait=False)
        before, device.program = known_to(device), PROGRAM
        crash(device.home)
        until_not_killed("home", "--home", device.home, "status")
        for then, now in zip(before, known_to(device), strict=True):
            if then != now:
                wrong[f"{device.name} shows"] = (
                    sorted(set(then) ^ set(now), key=str)[:6] if isinstance(now, list) else (then, now)
                )


def more_mail(phase):
    crew.phase, count = phase, len(crew.sent)
    need(within(120, lambda: len(crew.sent) > count + 40), "nobody sends")


def board():
    deputy.fetch(20)
    return {line["staff_id"]: line["state"] for line in deputy("roll-call", "board").lines("board_entry")}


machines = sum(found(program=OLD, storage=12, relays=9, settings=("--expect-nodes", 18), sites=("n", "s", "w")), [])
op("network", "monitor-key", ROOT / "monitor", program=OLD).must()
names = ["Deputy", "Safe", "Hurt", "Queued", "Locked", "Sleeper", "Revoked"]
(ROOT / "staff.csv").write_text("id,name,office,teams\n" + "".join(f"{name},{name},Goma,Water\n" for name in names))
registrar = Staff("registrar", "init", "--invite", NET / "invite")
registrar("staff", "import", ROOT / "staff.csv", "--invites", ROOT / "invites").must()
*staff, revoked = map(Staff, names)
deputy, safe, hurt, queued, locked, sleeper = staff
sync(registrar, *staff, revoked)
registrar("group", "admin", "add", "all-staff", "Deputy", "--wait").must()
safe("group", "create", "team", *(name for name in names if name != "Safe"), "--wait").must()
spare, stolen = deputy.second("Deputy-spare"), hurt.second("Hurt-stolen")
sync(*staff, revoked, spare, stolen)
hurt("sign-out").must()
registrar("staff", "revoke", "Revoked", "--wait").must()
sync(registrar, *staff, spare)
locked("passphrase", stdin="a long secret\n").must()
(ROOT / "passphrase").write_text("a long secret\n")
os.environ["SWARMPOST_PASSPHRASE_FILE"] = str(ROOT / "passphrase")
deputy("roll-call", "start", "all-staff", "Leave by the north road", "--wait").must()
first = deputy("send", "Safe", "Meet at ten", "--id", "meeting", "--wait").must().lines("sent")[0]
each(Staff.fetch, staff)
safe("roll-call", "safe", "--wait").must()
hurt("roll-call", "need-help", "--note", "Two hurt", "--position", "-1.68,29.23", "--wait").must()
token = spare("fetch", "--after", "start").must().lines("message")[-1]["token"]
crew = Crew(staff, staff)
sleeper.busy.acquire()
for _ in range(6):
    crew.send(sleeper, wait=False)
sleeper("roll-call", "need-help", "--timeout", 0)
crew.start()
more_mail("before")

registrar("send", "all-staff", "Update on Monday", "--wait").must()
op("network", "set", "--retention", "30d", program=OLD).must()
sync(spare)
old_board, crew.phase = board(), "nodes"
shutil.copytree(NET, ROOT / "second operator")
each(Machine.stop, machines, 30)
queued("roll-call", "safe", "--timeout", 0)
registrar("send", "Water", "Queued by the registrar", "--timeout", 0)
each(start_new, machines, 30)
until_not_killed("operator", "network", "status", "--wait", "10m", "--dir", ROOT / "second operator")
for folder in NET, ROOT / "monitor":
    expect(f"the status in {folder.name}", op("network", "status", "--wait", "10m", "--dir", folder).code, 0)
with locked.busy:
    expect("an older device's sync", locked("sync", "--timeout", 15).code, 3)
switch(registrar)
sync(registrar)
for device in deputy, safe, hurt, queued, locked, spare:
    switch(device)
more_mail("after")

new_board = board()
expect("the board", {name: new_board.get(name) for name in ("Safe", "Hurt")}, {"Safe": "safe", "Hurt": "needs_help"})
expect("the old board", (old_board["Safe"], old_board["Hurt"]), ("safe", "needs_help"))
expect("an answer that was queued", within(60, lambda: board()["Queued"] == "safe"), True)
group = next(line["group"] for line in deputy("group", "list").lines("group") if "all-staff" in str(line))
expect("the deputy", (group["you_are_admin"], group["may_post"], group["may_call_roll"]), (False, True, True))
deputy("roll-call", "correct", "Stay indoors", "--wait").must()
deputy("correct", first["row"], "Meet at noon", "--wait").must()
safe.fetch(20)
old = next(line for line in safe.history("Deputy") if line["id"] == "meeting")
expect("old mail is corrected", (old["superseded"], old["former_text"]), (True, "Meet at ten"))
expect(
    "the order",
    [(it["text"], it["open"]) for it in safe("roll-call", "list").lines("roll_call")],
    [("Stay indoors", True)],
)

switch(sleeper)
for words in ("pack", ROOT / "packed"), ("carry", ROOT / "packed", "--out", ROOT / "in"), ("open", ROOT / "in/packed"):
    result = (registrar if words[0] == "carry" else sleeper)(
        "courier", *words, *["--downloads", ROOT / "by-courier"] * (words[0] == "open")
    )
    sleeper.take(result.must())
expect("a queued call for help, by courier", board()["Sleeper"], "needs_help")
expect("the sleeper's order", [it["text"] for it in sleeper("roll-call", "list").lines("roll_call")], ["Stay indoors"])
sleeper.busy.release()
more_mail("all")

crew.phase = "cut"
each(lambda machine: machine.switch_off(signal.SIGKILL), machines, 30)
each(Machine.start, machines, 30)
settle("5m").must()
wrong |= crew.audit(120)
expect("check", op("check").code, 0)
for device in revoked, stolen:
    switch(device)
    expect(f"{device.name} fetches", (result := device("fetch", "--timeout", 20)).code, 3)
    expect(
        f"{device.name} reads",
        [it["text"] for it in result.lines("message") if it["text"].split()[0] in ("before", "after", "all")],
        [],
    )
resumed = [line["text"] for line in spare("fetch", "--after", token, "--timeout", 60).must().lines("message")]
due = {one["text"] for one in crew.sent if deputy in one["readers"]}
expect("a token of 0.6.0", (sorted(due - set(resumed)), [text for text in due if resumed.count(text) > 1]), ([], []))
expect("the registrar's queued post", [device.shown.count("Queued by the registrar") for device in staff], [1] * 6)
expect("false notices", [notice for device in staff for notice in device.notices], [])
expect("set aside", list(ROOT.glob("*/data/set-aside/*")), [])
expect("doctor", [device.name for device in (*staff, registrar, spare) if device("doctor").code], [])
for device in staff:
    phrase, home = run("--home", device.home, "phrase").must().out, ROOT / f"{device.name}-again"
    run("--home", home, "restore", "--invite", NET / "invite", stdin=phrase).must()
    again = {line["text"] for line in run("--home", home, "--json", "fetch", "--timeout", 60).lines("message")}
    expect(
        f"gone from {device.name}'s swarms",
        sorted({one["text"] for one in crew.sent if device in one["readers"]} - again)[:6],
        [],
    )
verdict(not wrong, f"{len(crew.sent)} sends, kills {dict(kills)}; wrong: {wrong}")
