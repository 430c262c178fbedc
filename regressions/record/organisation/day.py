"""An organisation's bad day on three sites, written to FOLDER/record.jsonl for judge.py. Usage: day.py FOLDER SEED"""

import os
import random
import shutil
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
from owner import crash  # noqa: E402
from users import Page, Terminal, until  # noqa: E402

APP = "http://127.0.0.1:8080/"
PEOPLE = ["Amina", "Bosco", "Chantal", "Dede", "Eli", "Fatou", "Grace", "Hawa", "Idris"]
CALLER, SIGNS_OUT, LINKS_LATE, REMOVED, REVOKED, ON_PAGE, IN_APP = PEOPLE[0], *PEOPLE[3:]
GROUPS = ["Water", "clinic"]

ROOT, SEED = Path(sys.argv[1]).resolve(), sys.argv[2]
(ROOT / "homes").mkdir(parents=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "homes", ROOT / "homes"], check=True)
record = Record(ROOT / "record.jsonl")
draw = random.Random(SEED)
cluster = Fleet(ROOT, record, draw)
failing, site, settle = cluster.failing, cluster.site, cluster.heal
pool, stopping, working = ThreadPoolExecutor(64), threading.Event(), []


def each(act, things):
    return list(pool.map(act, things))


def keep_busy(user):
    own = random.Random(f"{SEED} {user.name}")
    recipients = [name for name in PEOPLE if name != user.person] + GROUPS * 2

    def work():
        while not stopping.wait(own.expovariate(1.5)):
            with user.lock:
                if user.person == CALLER and own.random() < 0.2:
                    user.read_board()
                else:
                    user.act(own, recipients)

    working.append(pool.submit(work))


def change(what, whom, user, *words):
    began = now()
    with user.lock:
        until(lambda: user(*words)[0] == 0, what)
    record(what, whom=whom, t0=began, t1=now())


def steal(user):
    """A copy that has heard of nothing since."""
    thief = Terminal(cluster, f"{user.person}.stolen")
    with user.lock:
        crash(user.home)
        shutil.copytree(user.home, thief.home, ignore=shutil.ignore_patterns("*.socket"))
    return thief


def enrol():
    registrar, sheet, invites = Terminal(cluster, "registrar"), ROOT / "staff.csv", ROOT / "invites"
    sheet.write_text("id,name,office,teams\n" + "".join(f"{name},{name},Goma,Water\n" for name in PEOPLE))
    registrar.must("init", "--invite", cluster.invite)
    registrar.must("staff", "import", sheet, "--invites", invites)
    first = {name: Terminal(cluster, f"{name}.first") for name in PEOPLE if name != IN_APP}
    each(lambda user: user.must("init", "--invite", invites / user.person), first.values())
    cluster.must("web", "--built", os.environ["SWARMPOST_SITE"], "--out", ROOT / "site")
    host = [sys.executable, "-um", "http.server", "8080", "--bind", "127.0.0.1", "--directory", ROOT / "site"]
    # It prints a line once it listens. The browser does not try twice.
    subprocess.Popen(host, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout.readline()
    app = Page(cluster, f"{IN_APP}.app")
    app.launch(registrar.must("web", "--link", APP, "--invite", invites / IN_APP)[0]["link"])
    until(lambda: app.press("Join"), "the app offers to join")

    def are_enrolled():
        registrar("sync")
        return [line["state"] for line in registrar.must("staff", "list")] == ["enrolled"] * len(PEOPLE)

    until(are_enrolled, "everybody is enrolled")
    for user in registrar, *first.values():
        user.must("sync")
    first[CALLER].must("group", "create", "clinic", *PEOPLE[1:], "--wait")
    each(lambda user: user.must("sync"), first.values())
    page = Page(cluster, first.pop(ON_PAGE).name)
    page.serve()
    return registrar, first, page, app


def main():
    cluster.found(3, 9, 15, "--expect-nodes", 24)
    registrar, first, page, app = enrol()
    caller = first[CALLER]
    linked = {name: first[name].link(f"{name}.linked") for name in (CALLER, PEOPLE[1], SIGNS_OUT)}
    users = [*first.values(), *linked.values(), page, app]
    record("start", people=PEOPLE, groups=GROUPS, caller=CALLER, devices=[user.name for user in users])
    for user in users:
        keep_busy(user)
    time.sleep(8)

    with failing("kill", site()):
        change("roll_call", "clinic", caller, "roll-call", "start", "clinic", "Leave", "--wait")
    settle()
    with failing("burn", draw.sample(draw.choice(cluster.swarms()), 2) + draw.sample(cluster.of("relay"), 2)):
        with first[LINKS_LATE].lock:
            users.append(first[LINKS_LATE].link(f"{LINKS_LATE}.linked"))
        keep_busy(users[-1])
    settle()
    with failing("cut", site()):
        change("removal", REMOVED, caller, "group", "remove", "clinic", REMOVED, "--wait")
        with app.lock:
            app.browser.process.kill()
            app.browser.process.wait()
            app.launch(APP)
    settle()
    with failing("kill", [node for swarm in cluster.swarms() for node in draw.sample(swarm, len(swarm) - 2)], 0):
        began = now()
        time.sleep(12)
        record("no_quorum", t0=began, t1=now())
    settle()
    with failing("pause", site()):
        thief = steal(linked[SIGNS_OUT])
        change("sign_out", [linked[SIGNS_OUT].name, thief.name], first[SIGNS_OUT], "sign-out")
        thief.send(draw, IN_APP)
        registrar("sync")
    settle()
    with failing("burn", site()), first[REVOKED].lock:
        until(lambda: first[REVOKED].read() and first[REVOKED].answer("needs_help"), "a call for help is saved")
        thief = steal(first[REVOKED])
        with caller.lock:
            change("revocation", REVOKED, registrar, "staff", "revoke", REVOKED, "--wait")
            thief.answer("safe")
        first[REVOKED].send(draw, ON_PAGE)
    settle()
    with failing("power", site()):
        pass
    settle()
    cluster.lose_swarm(draw.choice(cluster.swarms()))
    with failing("pause", draw.sample(cluster.nodes, 2)):
        pass
    settle()

    stopping.set()
    for work in working:
        work.result()
    users = [user for user in users if user not in (first[REVOKED], linked[SIGNS_OUT])]
    for _ in range(4):
        each(lambda user: user("sync", "--timeout", 20), [registrar, *(it for it in users if it not in (page, app))])
        time.sleep(5)
    users += [first[name].restore(f"{name}.restored") for name in first if name != REVOKED]
    each(lambda user: user.read_all([name for name in PEOPLE + GROUPS if name != user.person]), users)
    for user in caller, linked[CALLER]:
        until(lambda: user.read_board(is_last=True), "the last board")
    cluster.search(["Chantal", *(line["address"] for line in registrar.must("staff", "list") if line["address"])])
    record("end", devices=[user.name for user in users])


try:
    main()
except BaseException:
    traceback.print_exc()
    os._exit(2)
os._exit(0)
