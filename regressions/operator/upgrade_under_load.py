"""A loaded network of the last release is upgraded as CHANGELOG.md says. Older devices and a node that is left behind are refused, and a newer
device is told that its guard is older. Nothing is lost, repeated or reordered, though every node and home is killed again and
again in its first start. Promises: B1 to B3, R1, R2, R4, O7, O24. Control: no kills. Needs cc."""

import random
import signal
import subprocess
import time
from pathlib import Path

from crew import Crew, Person
from fleet import Machine, found, op, run, say, settle, spawn
from local_network import CONTROL, PROGRAM, ROOT, each, need, verdict
from releases import LAST

SHIM = ROOT / "kill_at.so"
built = subprocess.run(["cc", "-shared", "-fPIC", "-o", SHIM, Path(__file__).with_name("kill_at.c"), "-ldl"])
need(built.returncode == 0, "the shim did not build")
wrong, kills = {}, []


def step(*words):
    """A step of the guide, which must succeed."""
    if (result := op(*words)).code:
        wrong[" ".join(map(str, words))] = result.code


def start_new(machine):
    for at in [] if CONTROL else sorted(random.sample(range(1, 40 if machine.role == "storage" else 12), 6)):
        machine.env = {"LD_PRELOAD": str(SHIM), "KILL_AT": str(at)}
        machine.start(PROGRAM)
        try:
            machine.process.wait(0.5)
        except subprocess.TimeoutExpired:
            machine.stop(signal.SIGKILL)
        kills.append(machine.process.returncode)
    machine.env = {}
    machine.start(PROGRAM)


def switch(person):
    with person.busy:
        for _ in range(3):
            crew.send(person, wait=False)
        person.program = PROGRAM
        for at in [] if CONTROL else range(1, 40):
            env = {"LD_PRELOAD": str(SHIM), "KILL_AT": str(at)}
            if not spawn(PROGRAM, "--home", person.home, "status", env=env, stdout=subprocess.DEVNULL).wait():
                break
            kills.append(-signal.SIGKILL)


machines = sum(found(program=LAST), [])
people = [Person(LAST) for _ in range(6)]
admin, *members = people[:4]
each(lambda member: member("contact", "add", "admin", admin.address).must(), members)
admin("group", "create", "team", *(member.address for member in members), "--wait").must()
each(Person.fetch, members * 2)
each(lambda person: person("sync").must(), people)
crew = Crew(people, people[:4]).start()
time.sleep(8)

crew.phase = "upgrade"
op("network", "set", "--retention", "20d", program=LAST).must()
early, refused = people[4], people[5]
switch(early)
with early.busy:
    if "older Swarmpost" not in (said := early("sync", "--timeout", 5).err):
        wrong["the newer device is told"] = said
each(Machine.stop, machines, 20)
behind = machines[-1]
each(start_new, machines[:-1], 20)
behind.start()
step("check", "--timeout", "60s")
if next(line for line in run("node", "list", "--json").must().lines("node") if line["host"] == behind.name)["up"]:
    wrong["the older node is heard"] = behind.name
with refused.busy:
    crew.send(refused, wait=False)
    if (code := refused("sync", "--timeout", 15).code) != 3:
        wrong["the older device's sync"] = code
behind.stop()
start_new(behind)
step("network", "status", "--wait", "60s")

crew.phase = "switch"
time.sleep(3)
for person in random.sample(people, len(people)):
    if person.program == LAST:
        switch(person)
        time.sleep(2)
step("network", "set", "--retention", "14d", "--yes")
crew.phase = "after"
time.sleep(3)

say("a power cut")
crew.phase = "cut"
each(lambda machine: machine.switch_off(signal.SIGKILL), machines, 20)
each(Machine.start, machines, 20)
settle()
wrong |= crew.audit()
step("check")
seen = {
    "false notices": [notice for person in people for notice in person.notices],
    "set aside": [str(path.relative_to(ROOT)) for path in ROOT.glob("*/data/set-aside/*")],
    "exits": [code for code in kills if code != -signal.SIGKILL],
    "failed commands": [key for person in people for key in person.codes if key[1] not in (0, 3, 4, 5)],
    "doctor": [person.name for person in people if person("doctor").code],
}
wrong |= {kind: found_[:6] for kind, found_ in seen.items() if found_}
for reader in people[4:]:
    phrase, home = run("--home", reader.home, "phrase").must().out, ROOT / f"{reader.name}-again"
    run("--home", home, "restore", "--invite", ROOT / "net/invite", stdin=phrase).must()
    again = {line["text"] for line in run("--home", home, "--json", "fetch").lines("message")}
    if gone := set(reader.shown) - again:
        wrong[f"gone from {reader.name}'s swarm"] = sorted(gone)[:6]
verdict(not wrong, f"{len(crew.sent)} sends, {len(kills)} kills; wrong: {wrong}")
