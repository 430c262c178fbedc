"""The upgrade from 0.4.0 or later, one node and then one device at a time, while mail flows."""

import random
import signal
import threading
import time
from pathlib import Path

from fleet import Fleet
from followers import expect_promptly, following
from ledger import Letter, Person, Town
from record import now
from scenes import at_once, everyone_reads, reboot, wipe
from story_groups import agree

BACKLOG = 150


def rolling_upgrade(town: Town, new: Path, draw: random.Random) -> None:
    """Every send must be saved, every fetch succeed, and every follower keep to its 5 s."""
    fleet, old, stopping = town.fleet, town.fleet.binary, threading.Event()
    ann, bob, cat, dan, eve, fay, gus, away = people = town.people(
        "ann bob cat dan eve fay gus away"
    )
    for person in people:
        person.program = (old,)
    ann.create("team", *people[1:])
    at_once(*(person.catch_up for person in people))
    writers, followers, letters = [ann, bob, cat, dan], [eve, fay], list[Letter]()
    photo = draw.randbytes(700_000)
    (fleet.root / "photo").write_bytes(photo)
    away.must("send", bob.address, "queued", "--file", "photo", "--timeout", 0)
    queued = away.send("team", 0)
    # This device is not upgraded, and meets the new nodes with a backlog, read newest first.
    sleeper = bob.restored()
    sleeper.program = (old,)
    boxes: list[Person | str] = [bob, "team"]
    cat.flush(*(cat.send(box, 0) for _ in range(BACKLOG) for box in boxes))

    def work(person: Person, own: random.Random) -> None:
        others: list[Person | str] = [each for each in people if each is not person]
        while not stopping.wait(own.uniform(0.2, 1)):
            if own.random() < 0.3:
                person.catch_up()
            else:
                letters.append(person.deliver("team" if own.random() < 0.4 else own.choice(others)))

    def upgrade_nodes() -> None:
        upgraded = Fleet(new, fleet.root, fleet.runtime, fleet.record)
        order = draw.sample(fleet.nodes, len(fleet.nodes))
        # While the swarm has both releases, one member is refilled, and the group changes.
        emptied = [node for node in order if node.role == "storage"][2]
        for node in order:
            print(f"{now():6.1f} s  {node.folder.name}", flush=True)
            operator = (draw.choice([old, new]),)
            town.must("node", "ok-to-stop", "--host", node.host, "--wait", "90s", program=operator)
            fleet.stop([node], draw.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]))
            reboot([node] if node is emptied or draw.random() < 0.3 else [])
            wipe([node] if node is emptied else [])
            upgraded.start([node])
            town.must("node", "ready", "--host", node.host, "--wait", "90s", program=operator)
            if node is emptied:
                town.expect(ann.remove("team", gus), "a removal is confirmed")
                ann.must("send", away.address, "waiting", "--file", "photo", "--wait")
            time.sleep(draw.uniform(2, 4))
        fleet.binary = new
        fleet.settle()

    threads = [
        threading.Thread(target=work, args=(p, random.Random(draw.random()))) for p in writers
    ]
    with following(followers):
        for thread in threads:
            thread.start()
        try:
            upgrade_nodes()
            for person in (bob, ann, cat):
                person.program = (new,)
                time.sleep(3)
            newcomer = town.people("new")[0]
            ann.change("add", "team", newcomer)
            time.sleep(3)
        finally:
            stopping.set()
            for thread in threads:
                thread.join()
        expect_promptly(followers, letters, "through the upgrade")
    away.program = (new,)
    away.flush(queued)
    newcomer.catch_up()
    newcomer.boxes.add("team")
    twin = dan.restored()
    everyone_reads(*people, newcomer, twin, sleeper)
    agree(town, "team", "ann* away bob cat dan eve fay new", ann, bob, dan, eve, away, twin)
    for device in (bob, sleeper, away):
        files = [path.read_bytes() for path in (device.path / "downloads").glob("*")]
        town.expect(files == [photo], "waiting and queued files arrive", device.name)
    town.must("check")
    for node in fleet.nodes:
        fleet.search_running(node)
