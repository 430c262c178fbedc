"""Followers' five seconds, from the moment that a swarm is reachable again. A light load: --people followers and one sender.

SWARMPOST=... python3 five.py FOLDER [load.py's options, with talk.py's faults]; then five_check.py FOLDER/record.jsonl
Each round ends with a calm, which lasts until every follower has a message that was saved in it, and at most 75 s.
"""

import json
import subprocess
import threading
import time
from signal import SIGKILL

import load
import talk
from cluster import PROGRAM, now
from load import Device, Person, cluster, each, groups, labels, options, people, record

shown, saved, waiting = set(), {}, {}


def follow(device):
    words = [PROGRAM, "--json", "--home", device.home, "fetch", "--follow"]
    while True:
        process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, stdin=subprocess.DEVNULL)
        for line in process.stdout:
            line = talk.brief(line, now())
            if line["type"] == "message":
                shown.add((device.person.name, line["id"]))
                record("shown", by=device.person.name, id=line["id"], row=line["row"])
            else:
                record("told", by=device.person.name, line=line)
        record("follower ended", by=device.person.name, code=process.wait())
        time.sleep(1)


def probe(sender, boxes):
    """A fresh process, with a fresh budget, sends one text to each mailbox that has none waiting."""
    for box in boxes:
        waiting.setdefault(box, f"m{next(labels)}")
    lines = [
        {"to": box if box in groups else people[box].address, "text": name, "id": name} for box, name in waiting.items()
    ]
    batch = "".join(json.dumps(line) + "\n" for line in lines)
    done = sender("send", "--json-lines", "--wait", "--timeout", 1.5, stdin=batch, keep=False)
    record("probe", code=done["code"], t0=done["t0"])
    if done["code"] not in (0, 4):
        return record("harness", error=str(done))
    last = sender("outbox", keep=False) if done["code"] else {**done, "out": []}
    left = {line.get("id") for line in last["out"]}
    for box in [box for box, name in waiting.items() if name not in left and not last["code"]]:
        record("saved", box=box, id=waiting[box], t0=done["t0"], t1=last["t1"])
        saved[waiting.pop(box)] = box, last["t1"]


def heartbeat():
    """Notes when this machine stood still, since that is no fault of a follower."""
    while True:
        began = now()
        time.sleep(0.1)
        if now() - began > 0.6:
            record("stall", t0=began, t1=now())


def main():
    settings = ["--expect-nodes", options.expect_nodes, "--replace-after", options.replace_after]
    cluster.found(options.directory, options.relays, options.storage, *settings)
    record("options", wall=time.time() - now(), **{k: str(v) for k, v in vars(options).items()})
    readers = [f"p{number}" for number in range(options.people)]
    people.update({name: Person(name) for name in [*readers, "sender"]})
    *devices, sender = each(lambda person: Device(person, "a", "follower"), list(people.values()))
    each(lambda device: device.befriend([sender.person]), devices)
    assert sender("group", "create", "talk", *(people[name].address for name in readers), "--wait")["code"] == 0
    groups["talk"] = {"admin": sender}
    for work in [heartbeat, *(lambda device=device: follow(device) for device in devices)]:
        threading.Thread(target=work, daemon=True).start()
    time.sleep(4)
    is_quiet = threading.Event()
    load.repeat("probe", 1 / options.pace, lambda draw: is_quiet.is_set() or probe(sender, [*readers, "talk"]))
    deadline, faults = now() + options.seconds, talk.Faults()
    faults.back_up = faults.back_up if "disk" in options.faults else lambda: None
    print(f"{now():7.1f} {len(cluster.nodes)} nodes", flush=True)
    while now() < deadline:
        is_quiet.set() if faults.draw.random() < 0.3 else None
        waking = threading.Thread(target=lambda: (time.sleep(4), wait_for_heal(faults), is_quiet.clear()))
        waking.start()
        is_settled = faults.round()
        waking.join()
        calm = now()
        while now() < calm + 75:
            fresh = {box for box, at in list(saved.values()) if at > calm - 3}
            lacking = [
                (r, name)
                for name, (box, at) in list(saved.items())
                for r in readers
                if box in (r, "talk") and calm - 60 < at < now() - 1 and (r, name) not in shown
            ]
            if len(fresh) > len(readers) and not lacking:
                break
            time.sleep(0.5)
        record("calm", t0=calm, t1=now())
        print(f"{now():7.1f} calm for {now() - calm:.1f} s; lacking {lacking[:4]}", flush=True)
        if not is_settled:
            break
    load.stopping.set()
    time.sleep(6)
    record("end")
    for node in cluster.nodes:
        node.signal(SIGKILL)


def wait_for_heal(faults):
    while faults.busy:
        time.sleep(0.1)


load.run(main)
