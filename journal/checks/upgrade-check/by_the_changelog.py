"""The upgrade from 0.4.0 in the order of CHANGELOG.md, on three swarms, loses, repeats and reorders nothing. Workers send throughout.
Every node, every home and the operator's folder is killed again and again in its first start. One home is locked, one worker sleeps
through it all, and one admin stays on 0.4.0 until the sites are named. Control: no kills. Needs cc and $SWARMPOST_0_4."""

import os
import random
import shutil
import signal
import subprocess
from collections import Counter
from pathlib import Path

from crew import Crew, Person
from fleet import Machine, found, invite, numbers, op, run, settle, spawn
from local_network import CONTROL, NET, PROGRAM, ROOT, each, need, verdict, within

OLD, SHIM = os.environ.get("SWARMPOST_0_4"), ROOT / "kill_at.so"
need(OLD, "$SWARMPOST_0_4 names no build")
source = Path(__file__).resolve().parents[2] / "regressions/operator/kill_at.c"
built = subprocess.run(["cc", "-shared", "-fPIC", "-o", SHIM, source, "-ldl"])
need(built.returncode == 0, "the shim did not build")
wrong, kills = {}, Counter()


class Locked(Person):
    def fetch(self, timeout=3):
        """A locked home writes files only where it is told to."""
        with self.busy:
            self.take(self("fetch", "--timeout", timeout, "--downloads", ROOT / "downloads"))
        return self.shown


def step(*words, program=PROGRAM):
    if (result := op(*words, program=program)).code:
        wrong[" ".join(map(str, words))] = result.code


def until_not_killed(what, *words):
    """A home's owner is a process of its own, and its command may outlive it."""
    for at in [] if CONTROL else range(1, 60):
        env, quiet = {"LD_PRELOAD": str(SHIM), "KILL_AT": str(at)}, subprocess.DEVNULL
        if not spawn(PROGRAM, *words, env=env, stdout=quiet, stderr=quiet).wait():
            return
        kills[what] += 1


def upgrade(machine):
    step("node", "ok-to-stop", "--host", machine.name, "--wait", "60s")
    machine.stop()
    for at in [] if CONTROL else sorted(random.sample(range(1, 40 if machine.role == "storage" else 12), 6)):
        machine.env = {"LD_PRELOAD": str(SHIM), "KILL_AT": str(at)}
        machine.start(PROGRAM)
        try:
            machine.process.wait(0.5)
        except subprocess.TimeoutExpired:
            machine.stop(signal.SIGKILL)
        kills[machine.role] += 1
        if machine.process.returncode != -signal.SIGKILL:
            wrong[f"{machine.name} exited"] = machine.log()[-300:]
    machine.env = {}
    machine.start(PROGRAM)
    step("node", "ready", "--host", machine.name, "--wait", "60s")


def known_to(person):
    """What a device shows without connecting."""
    talks = [other.address for other in people if other is not person] + ["team"] * (person in team)
    rows = [line for talk in talks for line in person("history", talk, "--limit", 100_000).lines("message")]
    contacts = person("contact", "list").lines("contact")
    return (
        sorted((line["row"], line["id"], line["text"], line["state"]) for line in rows),
        sorted((line["address"], line["name"], line["blocked"]) for line in contacts),
    )


def switch(person):
    with person.busy:
        for _ in range(4):
            crew.send(person, wait=False)
        before, person.program = known_to(person), PROGRAM
        until_not_killed("home", "--home", person.home, "status")
        if known_to(person) != before:
            wrong[f"{person.name} shows something else"] = True


def more_mail(phase):
    crew.phase, count = phase, len(crew.sent)
    need(within(60, lambda: len(crew.sent) > count + 30), "nobody sends")


def decisions(program):
    settings = run("--json", "network", "set", program=program).must().lines("settings")[0]
    passes = run("--json", "network", "pass", "list", program=program).must().out
    watched = run("node", "list", "--dir", ROOT / "monitor", program=program).code
    return [value for name, value in settings.items() if "retention" in name], passes, numbers(program), watched


directory, relays, storage = found(program=OLD, storage=19, relays=9, settings=("--expect-nodes", 18))
evicted = storage.pop()
step("node", "evict", numbers(OLD)[evicted.name], "--yes", program=OLD)
evicted.stop()
step("network", "pass", "rotate", program=OLD)
step("network", "pass", "revoke", 1, program=OLD)
step("network", "monitor-key", ROOT / "monitor", program=OLD)
step("network", "set", "--retention", "20d", program=OLD)
settle(program=OLD).must()
invite(OLD)

people = [(Locked if place == 2 else Person)(OLD) for place in range(7)]
admin, laggard, locked, _, sleeper = team = people[:5]
first_out, second_out, newcomer, pest = outsiders = [Person(OLD) for _ in range(4)]
locked("passphrase", stdin="a long secret\n").must()
(ROOT / "passphrase").write_text("a long secret\n")
os.environ["SWARMPOST_PASSPHRASE_FILE"] = str(ROOT / "passphrase")
for member in team[1:] + outsiders:
    member("contact", "add", "admin", admin.address).must()
newcomer("contact", "add", "laggard", laggard.address).must()
locked("contact", "block", pest.address).must()
admin("group", "create", "team", *(one.address for one in (*team[1:], first_out, second_out)), "--wait").must()
admin("group", "admin", "add", "team", laggard.address, "--wait").must()
each(lambda person: person("sync").must(), people + outsiders)
spare = ROOT / "the admin's spare"
phrase = run("--home", admin.home, "phrase", program=OLD).must().out
run("--home", spare, "restore", "--invite", NET / "invite", stdin=phrase, program=OLD).must()
run("--home", spare, "sync", program=OLD).must()
crew = Crew(people, team)
for _ in range(6):
    crew.send(sleeper, wait=False)
sleeper.busy.acquire()
crew.start()
more_mail("before")

crew.phase, decided = "nodes", decisions(OLD)
shutil.copytree(NET, ROOT / "second operator")
for machine in directory + random.sample(relays + storage, len(relays + storage)):
    upgrade(machine)
step("network", "status", "--wait", "60s", "--dir", ROOT / "monitor")
until_not_killed("operator", "network", "status", "--wait", "60s", "--dir", ROOT / "second operator")
step("network", "status", "--wait", "60s")
if (now := decisions(PROGRAM)) != decided:
    wrong["the operator's decisions"] = decided, now
more_mail("old workers")

for person in admin, locked, people[3], people[5]:
    switch(person)
    more_mail("both")
admin("group", "remove", "team", first_out.address, "--wait").must()
more_mail("one out")
laggard("group", "remove", "team", second_out.address, "--wait").must()
laggard("group", "add", "team", newcomer.address, "--wait").must()
pest("send", locked.address, "blocked", "--wait").must()
run("--home", spare, "group", "create", "late", "--wait", program=OLD).must()
more_mail("two out")

crew.phase, machines = "sites", directory + relays + storage
duties = {line["host"]: str(line["duty"]) for line in run("node", "list", "--json").must().lines("node")}
in_turn = directory + sorted(relays, key=lambda relay: duties[relay.name]) + storage
for place, site in enumerate(("north", "south", "east")):
    step("node", "set-site", site, *(word for one in in_turn[place::3] for word in ("--host", one.name)))
step("network", "status", "--wait", "120s")
for person in laggard, sleeper, people[6]:
    switch(person)
sleeper.busy.release()
more_mail("after")

crew.phase = "cut"
each(lambda machine: machine.switch_off(signal.SIGKILL), machines, 30)
each(Machine.start, machines, 30)
settle()
wrong |= crew.audit()
step("check")
op("network", "admit", evicted.folder)
posts = {one["text"]: one["phase"] for one in crew.sent if one["to"] == "team" and one["sender"] is not sleeper}
late = {text for text, phase in posts.items() if phase in ("two out", "sites", "after", "cut")}
on_spare = run("--home", spare, "--json", "fetch", program=OLD).must().lines("message")
seen = {
    "a device on 0.4.0 lacks": sorted(set(admin.shown) - {line["text"] for line in on_spare}),
    "its group is unknown": ["late"] * bool(admin("group", "members", "late").code),
    "read after a removal": [text for out in (first_out, second_out) for text in out.fetch(20) if text in late],
    "the newcomer lacks": sorted(late - set(newcomer.fetch(20))),
    "blocked": [text for text in locked.shown if text == "blocked"],
    "false notices": [notice for person in people for notice in person.notices],
    "set aside": [str(path.relative_to(ROOT)) for path in ROOT.glob("*/data/set-aside/*")],
    "failed commands": [key for person in people for key in person.codes if key[1] not in (0, 3, 4, 5)],
    "doctor": [person.name for person in people if person("doctor").code],
    "an evicted node is back": [host for host in numbers() if host == evicted.name],
}
wrong |= {kind: found_[:6] for kind, found_ in seen.items() if found_}
for reader in people:
    phrase, home = run("--home", reader.home, "phrase").must().out, ROOT / f"{reader.name}-again"
    run("--home", home, "restore", "--invite", NET / "invite", stdin=phrase).must()
    again = {line["text"] for line in run("--home", home, "--json", "fetch").lines("message")}
    if gone := set(reader.shown) - again:
        wrong[f"gone from {reader.name}'s swarms"] = sorted(gone)[:6]
verdict(not wrong, f"{len(crew.sent)} sends, kills {dict(kills)}; wrong: {wrong}")
