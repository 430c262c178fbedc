"""A week in which a camp has no link and nodes fail, written to FOLDER/record.jsonl for judge.py. Usage: week.py FOLDER SEED"""

import itertools
import os
import random
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Record, enter_sandbox, now

enter_sandbox()
from outages import Fleet  # noqa: E402
from staff import REVISION_GAP, Camper, Colleague  # noqa: E402
from trips import Trips  # noqa: E402
from users import MARKER, until  # noqa: E402

TOWN, CAMP, UNENROLLED = ["Amina", "Bosco", "Chantal", "Dede", "Eliane"], ["Fatou", "Grace", "Hawa"], "Idris"
CALLER, LINKED, DEMOTED, *DRIVERS = TOWN
PEOPLE, GROUPS, RETENTION = TOWN + CAMP, ["Water", "all-staff"], 30

ROOT, SEED = Path(sys.argv[1]).resolve(), sys.argv[2]
(ROOT / "homes").mkdir(parents=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "homes", ROOT / "homes"], check=True)
record, draw = Record(ROOT / "record.jsonl"), random.Random(SEED)
cluster = Fleet(ROOT, record, draw)
pool, stopping, versions = ThreadPoolExecutor(64), threading.Event(), itertools.count(1)


def each(act, things):
    return list(pool.map(act, things))


def conversations(user):
    return [name for name in PEOPLE + GROUPS if name != user.person]


def keep_busy(user):
    own = random.Random(f"{SEED} {user.name}")
    # Most of a person's mail is with a few others, so that there is something to answer.
    place = PEOPLE.index(user.person)
    recipients = conversations(user) + ["Water"] * 3 + [PEOPLE[(place + step) % len(PEOPLE)] for step in (-3, 3)] * 4
    while not stopping.wait(own.expovariate(0.7 if user.is_cut_off else 1.5)):
        with user.lock:
            if user.person == CALLER and own.random() < 0.15:
                user.read_board()
            else:
                user.act(own, recipients + ["all-staff"] * 3 * (user.person in (CALLER, DEMOTED)))


def record_voice(seconds):
    path, noise = ROOT / f"voice{seconds}.ogg", f"anoisesrc=duration={seconds}:seed={draw.randrange(10**6)}"
    options = "-map_metadata -1 -ac 1 -c:a libopus -b:a 7500 -vbr off -frame_duration 60".split()
    subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", noise, *options, path], check=True)
    return path


def enrol():
    registrar, sheet, invites = Colleague(cluster, "registrar"), ROOT / "staff.csv", ROOT / "invites"
    rows = "".join(f"{name},{name},Goma,Water\n" for name in [*PEOPLE, UNENROLLED])
    sheet.write_text("id,name,office,teams\n" + rows)
    registrar.must("init", "--invite", cluster.invite)
    registrar.must("staff", "import", sheet, "--invites", invites)
    first = {name: (Camper if name in CAMP else Colleague)(cluster, f"{name}.first") for name in PEOPLE}
    each(lambda user: user.must("init", "--invite", invites / user.person), first.values())
    registrar.must("sync")
    registrar.must("group", "poster", "add", "all-staff", CALLER, DEMOTED, "--wait")
    each(lambda user: user.must("sync"), first.values())
    return registrar, first


def order(device, *verb):
    """The device has not necessarily fetched the version before this one."""
    with device.lock:
        until(lambda: verb[0] == "start" or device.calls() or device.read() and device.calls(), "the call arrives")
        began, number = now(), next(versions)
        code, lines = device("roll-call", *verb, f"Order {number} {MARKER}", "--wait", "--timeout", 10)
        assert lines, (verb, code)
        device.note("order", began, version=number, is_saved=code == 0)


def remind(device):
    with device.lock:
        device("roll-call", "remind", "--wait", "--timeout", 10)


def demote(registrar):
    began = now()
    until(lambda: registrar("group", "poster", "remove", "all-staff", DEMOTED, "--wait")[0] == 0, "the demotion")
    record("demotion", whom=DEMOTED, t0=began, t1=now())


def overreach(poster):
    for words in ["remove", "all-staff", LINKED], ["poster", "add", "all-staff", LINKED], ["rename", "all-staff", "x"]:
        with poster.lock:
            poster.note("overreach", now(), words=words, code=poster("group", *words, "--wait", "--timeout", 10)[0])


def sync(users, times=3):
    for _ in range(times):
        each(lambda user: (user("sync", "--timeout", 20), until(user.read, f"{user.name} fetches")), users)


def take_stock(users, stage):
    each(lambda user: [user.look(to, 10**5, stage) for to in conversations(user)], users)
    each(lambda user: user.read_board(stage), [user for user in users if user.person == CALLER])


def let_mail_expire(senders, reader):
    """The reader stays away for longer than the retention, and the senders then send their urgent mail again."""
    began = now()
    cluster.must("network", "set", "--retention", f"{RETENTION}s", "--yes")
    record("retention", seconds=RETENTION, t0=began)
    # A device learns the retention from mail that it fetches.
    for sender in senders[:2]:
        sender.send(draw, "Water")
    sync(senders, 2)
    each(lambda sender: sender.send(random.Random(sender.name), reader.person, is_urgent=True), senders)
    sync(senders, 1)
    with cluster.failing("kill", cluster.site(), 0):
        for _ in range(RETENTION // 5 + 3):
            each(lambda sender: sender.look(reader.person, 1), senders)
            time.sleep(5)
    cluster.heal()
    for sender in senders:
        for line in sender.look(reader.person, 1, "expired"):
            sender.note("resend", now(), id=line["id"], code=sender("resend", line["row"])[0])
    cluster.must("network", "set", "--retention", "1h", "--yes")
    sync(senders, 1)
    sync([reader], 1)


def main():
    cluster.found(3, 9, 15, "--expect-nodes", 24)
    Colleague.voices = [record_voice(seconds) for seconds in (2, 9, 30, 90)]
    registrar, first = enrol()
    caller, campers = first[CALLER], [first[name] for name in CAMP]
    deputy = caller.link(f"{CALLER}.linked")
    town = [*(first[name] for name in TOWN), deputy, first[LINKED].link(f"{LINKED}.linked")]
    sync(town + campers, 1)
    addresses = [line["address"] for line in registrar.must("staff", "list") if line["address"]]
    trips = Trips(ROOT, draw, campers, [first[name] for name in DRIVERS], ["Chantal", "all-staff", *addresses])
    wall = time.time() - now()
    record("start", people=PEOPLE, unenrolled=UNENROLLED, groups=GROUPS, posters=[CALLER, DEMOTED], wall=wall)
    working = [pool.submit(keep_busy, user) for user in town + campers]
    time.sleep(6)
    each(Camper.lose_link, campers)

    def members(count):
        return [node for swarm in cluster.swarms() for node in draw.sample(swarm, count(swarm))]

    for how, nodes, meanwhile in [
        ("kill", cluster.site, lambda: order(caller, "start", "all-staff")),
        ("burn", lambda: members(lambda _: 2) + draw.sample(cluster.of("relay"), 2), lambda: overreach(caller)),
        ("cut", cluster.site, lambda: (order(caller, "correct"), remind(deputy))),
        ("kill", lambda: members(lambda swarm: len(swarm) - 2), lambda: order(deputy, "correct")),
        ("pause", cluster.site, lambda: (demote(registrar), remind(caller))),
        ("burn", cluster.site, lambda: (order(deputy, "correct"), time.sleep(REVISION_GAP), order(caller, "correct"))),
        ("power", cluster.site, lambda: remind(deputy)),
    ]:
        with cluster.failing(how, nodes(), 0):
            trip = pool.submit(trips.make)
            meanwhile()
            time.sleep(8)
        trip.result()
        cluster.heal()

    stopping.set()
    for work in working:
        work.result()
    for last_answers in campers, []:
        sync(town, 2)
        trips.make(is_smooth=True)
        each(lambda camper: camper.answer(random.Random(f"{SEED} {camper.name}")), last_answers)
    sync(town, 2)
    take_stock(town + campers, "by courier")

    each(Camper.regain_link, campers)
    cluster.lose_swarm(draw.choice(cluster.swarms()))
    sync([registrar, *town, *campers])
    restored = [first[name].restore(f"{name}.restored") for name in TOWN[1:]]
    sync(restored, 2)
    take_stock(town + campers + restored, "after the loss")

    let_mail_expire([first[name] for name in TOWN], campers[0])
    cluster.search(["Chantal", *addresses, *(camper.machine.addresses[0] for camper in campers)])
    record("end")


try:
    main()
except BaseException:
    traceback.print_exc()
    os._exit(2)
os._exit(0)
