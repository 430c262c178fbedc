"""Timers, sign-outs, revocations, staff lists and replaced calls, together with corrections, under load.py's faults.

SWARMPOST=... python3 staff.py FOLDER [load.py's options]; then staff_check.py FOLDER/record.jsonl
A device that is signed out or revoked goes on acting. --without takes: signout, revoke, timers, import, roll.
"""

import random
import threading
import time
from signal import SIGKILL

import load
import talk
from cluster import now
from load import ROOT, WITHOUT, Device, Person, cluster, each, groups, labels, options, people, record, repeat
from talk import cut_short, manner, root

STAFF = ["s1", "s2", "s3", "s4", "s5", "s6", "mute"]
GROUPS = ["Water", "priv", "timed"]
offices, DEVICES = {name: 0 for name in STAFF}, {}


def look(device, to, limit=15, **about):
    return [
        one
        for one in device("history", to, "--limit", limit, op="look", to=to, **about)["out"]
        if one["type"] == "message"
    ]


def act(device, draw):
    me = device.person.name
    to = draw.choice([name for name in STAFF if name != me] + ["s4"] * 2 * (me != "s4") + GROUPS)
    how, end = manner(device, draw), cut_short(draw)
    if now() < getattr(device, "deaf_until", 0) and draw.random() < 0.8:
        how = ["--timeout", 0]
    lines = [one for one in look(device, to) if not one.get("is_order")]
    mine = [one for one in lines if one["from"] == me and one.get("may_revise")]
    what = draw.choices(["say", "reply", "correct", "withdraw", "timer"], [30, 8, 24, 8, 6])[0]
    target, tag = draw.choice(mine[-3:]) if mine else None, f"c{next(labels)}"
    if what == "correct" and target:
        device("correct", target["row"], tag, *how, end=end, op="correct", tag=tag, to=to, root=root(target))
    elif what == "withdraw" and target:
        device("withdraw", target["row"], *how, end=end, op="withdraw", to=to, root=root(target))
    elif (
        what == "timer"
        and "timers" not in WITHOUT
        and (to in people and "s4" in (me, to) and to != "mute" or (me, to) == ("s3", "timed"))
    ):
        device("timer", to, draw.choice(["6s", "12s", "20s", "off"]), op="timer", to=to)
    else:
        standing = [one for one in lines if one.get("text")]
        talk.say(device, draw, to, how, draw.choice(standing[-5:]) if what == "reply" and standing else None, end=end)


def poll(device, draw):
    if now() < getattr(device, "deaf_until", 0):  # One that fetched would hear that it is out, and send no more.
        return
    device("fetch", "--timeout", 6, op="fetch")
    if draw.random() < 0.3:
        listed = device("staff", "list", keep=False)
        seen = {one["id"]: [one.get("office"), one["state"]] for one in listed["out"]}
        record("staff list", device=device.name, t0=listed["t0"], t1=listed["t1"], seen=seen)
    if draw.random() < 0.4:
        device("roll-call", "list", op="calls")


def begin(device):
    DEVICES[device.name], device.until = device, 1e9

    def alive(step):
        return lambda draw: step(device, draw) if now() < device.until else time.sleep(0.5)

    if device.person.name not in ("mute", "reg"):
        repeat(f"{device.name} acts", 1.3 / options.pace, alive(act))
    repeat(f"{device.name} polls", 2.5 / options.pace, alive(poll))
    if "naps" in options.also:
        repeat(f"{device.name} naps", 15, device.nap)
    if device.habit == "follower":
        repeat(f"{device.name} follows", 0.1, device.follow)


def insist(device, *words):
    began = now()
    while device(*words, op="order")["code"] and now() < began + 150:
        time.sleep(1)
    return dict(t0=began, t1=now() if now() < began + 150 else 1e9)


def sign_out(name, draw):
    devices = people[name].devices
    keeper = draw.choice(devices)
    victims = [one for one in devices if one is not keeper]
    for victim in victims:
        victim.deaf_until = now() + draw.choice([0, 20, 20])
    times = insist(keeper, "sign-out", "--timeout", 10)
    told = now() if keeper("sync", "--timeout", 10)["code"] == 0 else 1e9
    record("sign-out", person=name, by=keeper.name, victims=[one.name for one in victims], told=told, **times)
    for victim in victims:
        victim.until = now() + 25
        devices.remove(victim)
    load.stopping.wait(draw.uniform(3, 12))
    if not load.stopping.is_set():
        new = Device(people[name], f"n{next(labels)}", "poller")
        new("sync", "--timeout", 10)
        begin(new)


def revoke(draw, name="s5", for_good=False):
    registrar = DEVICES["reg.a"]
    DEVICES[f"{name}.a"].deaf_until = now() + random.choice([0, 15, 15])
    record("revoked", person=name, **insist(registrar, "staff", "revoke", name, "--wait", "--timeout", 10))
    if not for_good:
        load.stopping.wait(draw.uniform(8, 20))
        record("reinstated", person=name, **insist(registrar, "staff", "reinstate", name, "--wait", "--timeout", 10))


def load_sheet(*more):
    rows = [f"{name},{name},v{version},Water" for name, version in offices.items()]
    return DEVICES["reg.a"](
        "staff",
        "import",
        "-",
        "--invites",
        ROOT / "files" / "invites",
        *more,
        stdin="id,name,office,teams\n" + "\n".join(rows) + "\n",
        keep=False,
    )


def change_offices(draw):
    version = next(labels)
    offices.update({name: version for name in draw.sample(list(offices), draw.choice([1, 1, 2, 7]))})
    done = load_sheet("--wait", "--timeout", 5)
    record("import", t0=done["t0"], t1=done["t1"], code=done["code"], offices=dict(offices), err=done["err"])


def call(draw):
    caller, tag = draw.choice([DEVICES["reg.a"], *people["s3"].devices]), f"o{next(labels)}"
    caller("roll-call", "start", "Water", tag, "--wait", "--timeout", 6, op="start", tag=tag)
    time.sleep(1.2)
    if draw.random() < 0.3:
        verb = "remove" if call.may else "add"
        record(
            "poster",
            verb=verb,
            **insist(DEVICES["reg.a"], "group", "poster", verb, "Water", "s3", "--wait", "--timeout", 30),
        )
        call.may = not call.may


def main():
    cluster.found(options.directory, options.relays, options.storage, "--expect-nodes", options.expect_nodes)
    record("options", wall=time.time() - now(), **{k: str(v) for k, v in vars(options).items()})
    for name in "reg", *STAFF:
        people[name] = Person(name)
        DEVICES[f"{name}.a"] = Device(people[name], "a", "follower" if name in ("s3", "mute") else "poller")
    talk.names.update({person.address: name for name, person in people.items()})
    registrar = DEVICES["reg.a"]
    assert load_sheet("--wait")["code"] == 0
    each(lambda name: DEVICES[f"{name}.a"]("rejoin", "--invite", ROOT / "files" / "invites" / name), STAFF)
    for _ in range(2):
        registrar("sync")
        each(lambda device: device("sync"), DEVICES.values())
    for name in GROUPS[1:]:
        assert DEVICES["s3.a"]("group", "create", name, *(one for one in STAFF if one != "s3"), "--wait")["code"] == 0
    groups.update(
        {
            "Water": {"admin": registrar},
            "all-staff": {"admin": registrar},
            **{name: {"admin": DEVICES["s3.a"]} for name in GROUPS[1:]},
        }
    )
    call.may = registrar("group", "poster", "add", "Water", "s3", "--wait")["code"] == 0
    for name in "s1", "s2", "s3":
        DEVICES[f"{name}.b"] = Device(people[name], "b", "poller")
    if "timers" not in WITHOUT:  # A letter from before a conversation's first timer gets the reader's.
        each(lambda name: DEVICES["s4.a"]("timer", name, "12s"), ["s1", "s2", "s3", "s5", "s6"])
        DEVICES["s3.a"]("timer", "timed", "12s")
    for _ in range(3):
        each(lambda device: device("sync"), DEVICES.values())
    record("begun")
    print(f"{now():7.1f} begun", flush=True)
    [begin(device) for device in list(DEVICES.values())]
    for name in ("s1", "s2") * ("signout" not in WITHOUT):
        repeat(f"{name} signs out", 22, lambda draw, name=name: sign_out(name, draw))
    if "revoke" not in WITHOUT:
        repeat("revocations", 12, revoke)
        load.threads.append(threading.Timer(options.seconds * 0.6, revoke, (None, "s6", True)))
        load.threads[-1].start()
    if "import" not in WITHOUT:
        repeat("imports", 3, change_offices)
    if "roll" not in WITHOUT:
        repeat("calls", 5, call)
    repeat("tidy", 5, load.tidy)
    deadline, faults = now() + options.seconds, talk.Faults()
    time.sleep(8)
    while now() < deadline:
        if options.faults == "none":
            time.sleep(1)
        elif not faults.round():
            break
    load.stopping.set()
    time.sleep(3)
    load.finishing.set()
    for thread in load.threads:
        thread.join()
    record("ending")
    if {"loss", "restore", "restore_files", "burn"} & set(options.faults.split(",")):
        load.vouch()
    devices = list(DEVICES.values())
    for _ in range(4):
        each(lambda device: device("sync", "--timeout", 10, op="flush"), devices)
    record("flushed")

    def read_all(device, stage):
        device.deaf_until = 0
        poll(device, random.Random(1))
        for name in [*STAFF, *GROUPS]:
            name == device.person.name or look(device, name, 100000, stage=stage)
        device("outbox", op="outbox", stage=stage)

    each(lambda device: read_all(device, "last"), devices)
    time.sleep(22 * ("timers" not in WITHOUT))
    each(lambda device: read_all(device, "after timers"), devices)
    for node in cluster.nodes:
        node.stop(SIGKILL)
    for node in cluster.nodes + cluster.gone:
        record(
            "log",
            node=node.name,
            panics=[line for line in node.log.read_text(errors="replace").splitlines() if "panicked" in line][:3],
        )
    record("end")


if __name__ == "__main__":
    load.run(main)
