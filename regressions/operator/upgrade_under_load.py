"""An upgrade as CHANGELOG.md says loses, repeats and reorders nothing, while workers of both releases send, and every node and home
is killed again and again in its first start. Promises: B1 to B3, R1, R2, R4, O7, O24. Control: no kills.
`--from 0_1`, `0_2` or `0_3` (the default) takes the earlier build from $SWARMPOST_0_1 and so on. Needs cc."""

import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from crew import Crew, Person
from fleet import Machine, found, op, run, say, settle, spawn
from local_network import CONTROL, PROGRAM, ROOT, each, need, verdict

RELEASE = sys.argv[sys.argv.index("--from") + 1] if "--from" in sys.argv else "0_3"
OLD, FIRST = os.environ.get(f"SWARMPOST_{RELEASE}"), RELEASE == "0_1"
need(OLD, f"$SWARMPOST_{RELEASE} names no build")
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


machines = sum(found(program=OLD, relays=4 if FIRST else 6), [])
people = [Person(OLD) for _ in range(6)]
admin, *members = people[:4]
each(lambda member: member("contact", "add", "admin", admin.address).must(), members)
admin("group", "create", "team", *(member.address for member in members), "--wait").must()
each(Person.fetch, members * 2)
each(lambda person: person("sync").must(), people)
crew = Crew(people, people[:4]).start()
time.sleep(8)

crew.phase = "upgrade"
op("network", "set", "--retention", "20d", program=OLD).must()
if FIRST:
    each(Machine.stop, machines, 20)
    each(start_new, machines, 20)
    middles = [Machine(f"m{n}", "relay") for n in range(3)]
    each(Machine.start, middles)
    step("network", "admit", *(middle.folder for middle in middles))
else:
    each(switch, people[3:5])
    for machine in random.sample(machines, len(machines)):
        step("node", "ok-to-stop", "--host", machine.name, "--wait", "40s")
        machine.stop()
        start_new(machine)
        step("node", "ready", "--host", machine.name, "--wait", "40s")
step("network", "status", "--wait", "60s")

crew.phase = "switch"
time.sleep(3)
for person in random.sample(people, len(people)):
    if person.program == OLD:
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
verdict(not wrong, f"from {RELEASE}: {len(crew.sent)} sends, {len(kills)} kills; wrong: {wrong}")
