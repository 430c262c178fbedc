"""Corrections, withdrawals, replies, receipts, orders, boards, posters and courier trips under load.py's faults.

SWARMPOST=... python3 talk.py FOLDER [load.py's options]; then talk_check.py FOLDER/record.jsonl
Further faults: move_all, move_few, restore_files, burn, outage and long_outage.
--without takes: talk, roll, posters, courier, probe, interrupt, files. --also takes: twists, swarms, keep, and
rough (owners and `courier open` are killed, a reader drops mail, a group's keys change).
"""

import json
import os
import random
import shutil
import subprocess
import threading
import time
from pathlib import Path
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTERM

import load
from cluster import ROUTER, both_ways, dropping, now, one_way
from load import ROOT, WITHOUT, Device, Person, cluster, each, groups, labels, options, people, record, repeat

names, everybody, DEVICES = {}, [], {}
KEPT = ("may_post", "posters", "changes_waiting", "waiting", "may_call_roll", "state", "awaits_admins")


def brief(line, at):
    text = line.decode(errors="replace")
    try:
        if '"type":"address"' not in text:
            for address, name in names.items():
                text = text.replace(address, name)
        line = json.loads(text)
    except ValueError:
        return {"type": "not json", "raw": text[:200], "at": at}
    if line.get("path"):
        try:
            line["data"] = load.digest(Path(line["path"]).read_bytes())
        except OSError:
            pass
    if line["type"] == "group":
        line = {"type": "group", "name": line["name"], **{key: line["group"].get(key) for key in KEPT}}
    dull = ("v", "token", "key", "path", "to_name", "uninvited")
    return {**{k: v for k, v in line.items() if v is not None and v is not False and k not in dull}, "at": at}


load.brief = brief


def manner(device, draw):
    if device.habit in ("camp", "commuter"):
        return ["--timeout", 0]
    ways = [["--wait", "--timeout", 3], ["--wait", "--timeout", 8], [], ["--timeout", 0], ["--wait", "--timeout", 0.3]]
    return draw.choices(ways, [50, 8, 12, 22, 8])[0]


def cut_short(draw, within=0.1):
    if draw.random() < 0.04 and "interrupt" not in WITHOUT:
        return draw.uniform(0.005, within), draw.choice([SIGKILL, SIGINT, SIGTERM])


def say(device, draw, to, how, reply=None, plain=False, end=None):
    tag, words, data = f"m{next(labels)}", [], None
    path = ROOT / "files" / f"{tag}.bin"
    if not plain and draw.random() < 0.07 and "files" not in WITHOUT:
        path.write_bytes(b"DATA" + draw.randbytes(draw.choice([500, 9000, 70_000, 200_000])))
        words, data = ["--file", path], load.digest(path.read_bytes())
    urgent = not plain and draw.random() < 0.2
    words += ["--urgent"] * urgent + (["--reply", reply["row"]] if reply else [])
    about = dict(op="say", tag=tag, to=to, data=data, urgent=urgent)
    if reply:
        about["reply"] = [reply["from"], reply["id"], (reply.get("revises") or {}).get("id")]
    device("send", to, tag, "--id", tag, *how, *words, end=end, **about)
    path.unlink(missing_ok=True)


confirmed = set()


def look(device, to, limit=20, **about):
    """A conversation. When a receipt first shows, the reader's devices are asked whether they have that message."""
    seen = device("history", to, "--limit", limit, op="look", to=to, **about)
    fresh = [one["id"] for one in seen["out"] if one.get("receipt") and one["id"] not in confirmed]
    confirmed.update(fresh)
    if fresh and to in people and not about:
        held = {}
        for other in people[to].devices:
            got = other("history", device.person.name, "--limit", 100000, keep=False)
            for one in got["out"]:
                if one.get("id") in fresh:
                    held.setdefault(one["id"], []).append((one.get("file") or {}).get("state", "text"))
            if got["code"]:
                return seen["out"]
        record("receipts", device=device.name, to=to, ids=fresh, held=held)
    return seen["out"]


def root(line):
    return (line.get("revises") or {}).get("id") or line["id"]


def talk(device, draw):
    me = device.person.name
    to = draw.choice([name for name in everybody if name != me][:4] + ["talk"] * 2 + device.partners)
    if "posters" not in WITHOUT and draw.random() < 0.15:
        to = "news"
    how, end = manner(device, draw), cut_short(draw)
    lines = [one for one in look(device, to) if one["type"] == "message" and not one.get("is_order")]
    mine = [one for one in lines if one["from"] == me and one.get("may_revise")]
    act = draw.choices(["say", "reply", "correct", "revise", "withdraw", "got-it"], [30, 14, 24, 8, 9, 10])[0]
    target = draw.choice(mine[-3:]) if mine else None
    known = [one["id"] for one in lines if target and one["from"] == me and root(one) == root(target)]
    about = dict(to=to, root=target and root(target), knows=known)
    urgent = [one for one in lines if one.get("may_acknowledge")]
    tag = f"c{next(labels)}"
    if act == "correct" and target:
        device("correct", target["row"], tag, *how, end=end, op="correct", tag=tag, **about)
    elif act == "revise" and target and root(target).startswith("m") and not target.get("file"):
        device("send", to, tag, "--id", root(target), "--revise", *how, end=end, op="correct", tag=tag, **about)
    elif act == "withdraw" and target:
        which = [target["row"]] if draw.random() < 0.6 else ["--to", to, "--id", root(target)]
        device("withdraw", *which, *how, end=end, op="withdraw", **about)
    elif act == "got-it" and urgent:
        one = draw.choice(urgent)
        device("got-it", one["row"], *how, end=end, op="got-it", to=to, root=root(one), target=one["id"])
    else:
        standing = [one for one in lines if one.get("text")]
        say(device, draw, to, how, draw.choice(standing[-5:]) if act == "reply" and standing else None, end=end)


starting = threading.Lock()


def roll(device, draw):
    how = manner(device, draw)
    calls = [one for one in device("roll-call", "list", op="calls")["out"] if one["type"] == "roll_call"]
    calls.sort(key=lambda one: one["called_at"])
    mine, theirs = [one for one in calls if one.get("yours")], [one for one in calls if not one.get("yours")]
    tag = f"o{next(labels)}"
    if device.person.name in ("p0", "p1") and draw.random() < 0.8:
        act = draw.choices(["start", "correct", "close", "remind", "board"], [2, 10, 2, 4, 30])[0]
        call = draw.choice(mine[-2:] + mine[-1:] * 3) if mine else None
        about = dict(call=call and [call["from"], call["called_at"]], knows=call and call.get("text"))
        if act == "start" or not mine:
            with starting:
                device("roll-call", "start", "roll", tag, *how, op="start", tag=tag)
                time.sleep(1.1)
        elif act == "correct":
            device("roll-call", "correct", call["number"], tag, *how, op="order", tag=tag, **about)
        elif act == "board":
            device("roll-call", "board", call["number"], op="board", **about)
        else:
            device("roll-call", act, call["number"], *how, op=act, **about)
    elif theirs:
        call = draw.choice([one for one in theirs if one.get("open")] or theirs[-2:])
        if call.get("open") or draw.random() < 0.3:
            verb, note = draw.choice(["safe", "safe", "need-help"]), f"n{next(labels)}"
            about = dict(op="answer", verb=verb, note=note, call=[call["from"], call["called_at"]])
            device("roll-call", verb, call["number"], "--note", note, *how, **about)


posters = set()


def change_posters(draw):
    admin, who = DEVICES["p0.a"], draw.choice(everybody[1:])
    verb, began = "remove" if who in posters else "add", now()
    in_force = admin("group", "poster", verb, "news", who, "--wait", "--timeout", 10)["code"] == 0
    while not in_force and now() < began + 200:
        admin("sync", "--timeout", 5)
        news = [one for one in admin("group", "list")["out"] if one["name"] == "news"][0]
        in_force = (who in news.get("posters", [])) == (verb == "add") and not news.get("changes_waiting")
        time.sleep(0 if in_force else 1)
    posters.symmetric_difference_update({who})
    record("poster", person=who, verb=verb, t0=began, t1=now() if in_force else 1e9)


def churn(draw):
    """The driver joins and leaves, so that the group's keys change."""
    for verb in "add", "remove":
        DEVICES["p0.a"]("group", verb, "talk", people["driver"].address, "--wait", "--timeout", 20)
        time.sleep(draw.uniform(1, 6))


def crash(device):
    """Kills the process that owns a home, which has that home's files open."""
    for path in Path("/proc").glob("[0-9]*"):
        try:
            if (path / "cmdline").read_bytes().endswith(b"\0owner\0") and any(
                f"{device.home}/" in os.readlink(fd) for fd in (path / "fd").iterdir()
            ):
                os.kill(int(path.name), SIGKILL)
                record("crash", device=device.name)
        except OSError:
            pass


def trip(campers, draw, faithful=False):
    """Files may be lost, come late, twice or damaged, and the driver may be stopped and start again."""
    folder = ROOT / "files" / f"trip{next(labels)}"
    (folder / "out").mkdir(parents=True)
    for device in campers:
        with device.lock:
            device("courier", "pack", folder / "out" / device.name, "--size", 2, op="pack", trip=folder.name)
    files = [path for path in (folder / "out").iterdir() if faithful or draw.random() < 0.9]
    for attempt in range(2 if files else 0):
        end = (draw.uniform(0.05, 0.6), SIGKILL) if not faithful and not attempt and draw.random() < 0.2 else None
        words = ["courier", "carry", *files, "--out", folder / "in", "--timeout", 20 if faithful else 6]
        if DEVICES["driver.a"](*words, end=end, op="carry", trip=folder.name)["code"] == 0 or draw.random() < 0.3:
            break
    for device in campers:
        path = folder / "in" / device.name
        if path.exists() and (faithful or draw.random() < 0.9):
            device.stick.append((folder.name, path.read_bytes()))
        while device.stick and (faithful or len(device.stick) > 2 or draw.random() < 0.8):
            which, content = one = draw.choice(device.stick)
            if faithful or draw.random() < 0.85:
                device.stick.remove(one)
            damaged = not faithful and draw.random() < 0.08
            if damaged:
                at = draw.randrange(len(content))
                content = draw.choice([content[:at], content[:at] + bytes([content[at] ^ 4]) + content[at + 1 :]])
            (folder / "back").write_bytes(content)
            with device.lock:
                end = (
                    (draw.uniform(0.01, 0.4), SIGKILL)
                    if "rough" in options.also and not faithful and draw.random() < 0.15
                    else None
                )
                device(
                    "courier",
                    "open",
                    folder / "back",
                    end=end,
                    op="open",
                    trip=which,
                    damaged=damaged,
                    faithful=faithful,
                )
                device("outbox", op="outbox")
    shutil.rmtree(folder)


class Faults(load.Faults):
    def move(self, node):
        for name in "data", "keys":
            if (node.folder / name).exists():
                subprocess.run(["cp", "-a", name, "moved"], cwd=node.folder, check=True)
                shutil.rmtree(node.folder / name)
                (node.folder / "moved").rename(node.folder / name)
        shutil.rmtree(node.runtime, ignore_errors=True)

    def move_few(self):
        """Runs alone. Each directory node is moved in turn, with two members; then all lose power. No command is needed."""
        for head in cluster.of("directory"):
            with self.taking("move_few", [head, *self.draw.sample(self.target, 2)], 3) as nodes:
                each(lambda node: node.stop(SIGTERM), nodes)
                [(self.move(node), node.start()) for node in nodes]
                cluster.operate("node", "ready", *(node.id for node in nodes), "--wait", "40s")
        self.all_off()

    def move_all(self):
        """Runs alone. Every node is stopped and its files are copied, as to new machines. Nothing is lost."""
        twist = self.draw.choice(["", "moving", "behind", "cut after", "cut before", "late"]) * (
            "twists" in options.also
        )
        if twist == "moving":
            cluster.enrol(
                [
                    load.Node(cluster, "storage")
                    for _ in range(self.draw.choice([1, 2, 5]) * (len(cluster.nodes) < 26) or 1)
                ],
                "admit",
            )
            time.sleep(self.draw.uniform(1, 6))
        with self.taking(f"move_all {twist}", cluster.nodes, 99) as nodes:
            cluster.operate("network", "status", keep=False)
            if twist == "behind":
                [node.stop() for node in [*self.draw.sample(self.target, 2), self.draw.choice(cluster.of("directory"))]]
                time.sleep(4)
                cluster.operate("network", "status", "--timeout", "5s", keep=False)
            how = self.draw.choice([SIGTERM, SIGTERM, SIGKILL])
            gap = self.draw.choice([0, 0, 0.15])
            if gap:
                [(node.stop(how), time.sleep(gap)) for node in nodes]
            else:
                each(lambda node: node.stop(how), nodes, 40)
            [self.move(node) for node in nodes]
            began, gap = now(), self.draw.choice([0, 0.1, 0.3])
            late = self.draw.sample(cluster.of("storage"), 5) * (twist == "late")
            for node in nodes:
                node in late or node.start()
                time.sleep(gap)
            self.hold()
            self.bounce(nodes, reboot=True) if twist == "cut before" else None
            status = cluster.operate("network", "status", "--timeout", "8s")[1]
            asked, codes = now(), []
            while len(codes) < 8 and 0 not in codes and 3 not in codes:
                codes.append(cluster.operate("network", "resume", "--yes")[0])
                [node.start() for node in late if not node.process]
                time.sleep(0 if codes[-1] == 0 else 2)
            self.bounce(nodes, reboot=True) if twist == "cut after" else None
            verdict = [row.get("verdict") for row in status]
            record(
                "moved", started=began, asked=asked, t1=now(), codes=codes, verdict=verdict, how=how.name, twist=twist
            )
            if 3 in codes:
                stopped = now()
                cluster.operate("network", "new-history", "--yes")
                record("loss", since=began, stopped=stopped, t1=now(), whole=True)
                self.forget_backups()

    def restore_files(self):
        """Runs alone. Every node goes back to copied files. The operator may first take that for a move."""
        since = self.snapshot()
        with self.taking("restore_files", self.keepers(), 99) as nodes:
            each(lambda node: node.stop(), nodes, 40)
            stopped = now()
            [(self.set_back(node), self.move(node)) for node in nodes]
            began = now()
            [node.start() for node in nodes]
            self.hold()
            record("moved", started=began, asked=now(), t1=now(), codes=[0], verdict=[], twist="restored")
            if resumed := self.draw.random() < 0.5:
                cluster.operate("network", "resume", "--yes")
                time.sleep(self.draw.uniform(3, 10))
                cluster.operate("network", "status")
            for _ in range(8):
                if cluster.operate("network", "new-history", "--yes")[0] == 0:
                    break
                time.sleep(2)
            for _ in range(10):
                if self.is_healthy():
                    break
                time.sleep(3)
                self.accept_losses()
            record("loss", since=since, stopped=stopped, t1=now(), whole=True, resumed=resumed)
        self.forget_backups()

    def burn(self):
        """Runs alone. Most or all of a swarm is gone for good, is declared lost, and its shards start again elsewhere."""
        count = self.draw.choice([len(self.target), len(self.target), len(self.target) - 2])
        with self.taking(f"burn {count}", self.target, count) as nodes:
            began = now()
            each(lambda node: node.stop(), nodes, 40)
            time.sleep(self.draw.choice(options.long or [15]))
            for node in nodes:
                cluster.nodes.remove(node), cluster.gone.append(node)
                shutil.rmtree(node.folder / "data", ignore_errors=True)
            if len(cluster.of("storage")) < 10 or self.draw.random() < 0.3:
                cluster.enrol([load.Node(cluster, "storage") for _ in nodes], "admit")
            cluster.operate("node", "declare-lost", *(node.id for node in nodes))
            for _ in range(40):
                time.sleep(1.5)
                if cluster.operate("network", "accept-loss", "all", "--yes")[0] == 0:
                    break
            record("loss", since=0, stopped=began, t1=now(), burnt=count)
        self.forget_backups()
        time.sleep(12)
        cluster.operate("node", "evict", *(node.id for node in nodes), "--yes")

    def long_outage(self):
        """Runs alone."""
        self.outage()
        time.sleep(11)

    def outage(self):
        """A tier, a duty or a swarm's majority is out, in one of several ways, and comes back at once."""
        relays = cluster.of("relay")
        duty = self.draw.choice(relays).duty
        swarm = self.draw.choice(cluster.swarms())
        pools = {
            "swarm": swarm,
            "majority": self.draw.sample(swarm, len(swarm) - 2),
            "storage": cluster.of("storage"),
            "relays": relays,
            f"duty {duty}": [node for node in relays if node.duty == duty],
            "all": cluster.nodes,
        }
        pool = self.draw.choice([*pools, *["swarm", "majority"] * (4 if "swarms" in options.also else 1)])
        how = self.draw.choice(["kill", "term", "pause", "cut", "mute", "deaf", "unplug", "reboot"])
        seconds = self.draw.choice(options.long or [3, 8, 15, 30])
        with self.taking(f"long_outage {how} {pool} {seconds}", pools[pool], 99) as nodes:
            these = [node.machine for node in nodes]
            those = [node.machine for node in cluster.nodes] + [ROUTER]
            apart = [one for machine in these for one in both_ways([machine], [m for m in those if m is not machine])]
            rest = [machine for machine in those if machine not in these]
            drops = {
                "cut": both_ways(these, rest),
                "unplug": apart,
                "mute": one_way(these, rest),
                "deaf": one_way(rest, these),
            }
            with dropping(drops.get(how, [])):
                if how == "pause":
                    [node.signal(SIGSTOP) for node in nodes]
                elif how in ("kill", "term", "unplug", "reboot"):
                    each(lambda node: node.stop(SIGTERM if how == "term" else SIGKILL), nodes, 40)
                for node in nodes if how in ("unplug", "reboot") else ():
                    shutil.rmtree(node.runtime, ignore_errors=True)
                    subprocess.run([*node.machine.enter, "ss", "-K", "-t", "state", "connected"], capture_output=True)
                time.sleep(seconds)
            [node.signal(SIGCONT) if node.process else node.start() for node in nodes]


def locked(device, act):
    def step(draw):
        with device.lock:
            act(device, draw)

    return step


def main():
    settings = ["--expect-nodes", options.expect_nodes, "--replace-after", options.replace_after]
    cluster.found(options.directory, options.relays, options.storage, *settings)
    if options.wan:
        wan = load.delaying([node.machine for node in cluster.nodes], options.wan)
        wan.__enter__()
    record("options", wall=time.time() - now(), **{k: str(v) for k, v in vars(options).items()})
    camp = "poller" if "courier" in WITHOUT else "camp"
    habits = {
        "p0": ["poller", "follower"],
        "p1": ["follower", "poller"],
        "p2": ["poller", camp.replace("camp", "commuter")],
        "p3": [camp],
        "p4": ["follower"],
        "p5": [camp],
        "p6": ["poller"],
    }
    everybody.extend(habits)
    followed = ["p0", "p1", "p4", "talk"] * ("probe" not in WITHOUT)
    habits.update({"driver": ["idle"], **{f"x{name}": ["idle"] for name in followed}})
    for name, kinds in habits.items():
        person = people[name] = Person(name)
        for suffix, habit in zip("ab", kinds, strict=False):
            device = DEVICES[f"{name}.{suffix}"] = Device(person, suffix, habit)
            device.lock, device.stick = threading.RLock(), []
            device.partners = [other for other in everybody[4:] if other != name] if name in everybody[:4] else []
    names.update({person.address: name for name, person in people.items()})
    devices = list(DEVICES.values())

    def known_to(device):
        me = device.person.name
        return (
            [*everybody, f"x{me}", *["xtalk"] * (me == "p0")]
            if me in everybody
            else {"driver": [], "xtalk": ["p0"]}.get(me, [me[1:]])
        )

    each(lambda device: device.befriend(people[name] for name in known_to(device) if name in people), devices)
    each(lambda device: device("sync"), devices)
    admin = DEVICES["p0.a"]
    for name in "talk", "news", "roll":
        more = ["xtalk"] * (name == "talk" and bool(followed)) + ["--announce"] * (name != "talk")
        assert admin("group", "create", name, *everybody[1:], *more, "--wait")["code"] == 0
        groups[name] = {"admin": admin}
    assert admin("group", "poster", "add", "roll", "p1", "--wait")["code"] == 0
    each(lambda device: device("sync"), devices)
    users = [device for device in devices if device.habit != "idle"]
    campers = [device for device in users if device.habit in ("camp", "commuter")]
    print(f"{now():7.1f} {len(cluster.nodes)} nodes, {len(devices)} devices", flush=True)
    record("begun")
    for device in users:
        if "talk" not in WITHOUT:
            repeat(f"{device.name} talks", 1 / options.pace, locked(device, talk))
        if "roll" not in WITHOUT:
            repeat(
                f"{device.name} rolls", (1.5 if device.person.name < "p2" else 3) / options.pace, locked(device, roll)
            )
        if "naps" in options.also:
            repeat(f"{device.name} naps", 10, device.nap)
        if device.habit == "follower":
            repeat(f"{device.name} follows", 0.1, device.follow)
        if device.habit in ("poller", "commuter"):
            repeat(f"{device.name} polls", 3 if device.habit == "poller" else 25, device.poll)
    for name in followed:
        prober = DEVICES[f"x{name}.a"]
        repeat(
            f"probe {name}", 0.6, lambda draw, a=prober, b=name: say(a, draw, b, ["--wait", "--timeout", 2], plain=True)
        )
    if "posters" not in WITHOUT:
        repeat("posters", 5, change_posters)
    if campers:
        repeat("trips", 2.5, lambda draw: trip(campers, draw))
    if "rough" in options.also:
        repeat("churn", 4, churn)
        repeat("crashes", 0.7, lambda draw: crash(draw.choice(users)))
        repeat("drops", 8, lambda draw: DEVICES["p6.a"]("drop", "--timeout", 5))
    repeat("tidy", 5, load.tidy)
    deadline, faults = now() + options.seconds, Faults()
    time.sleep(8)
    while now() < deadline:
        if options.faults == "none":
            time.sleep(1)
        elif not faults.round():
            break
    load.stopping.set()
    time.sleep(10)
    load.finishing.set()
    for thread in load.threads:
        thread.join()
    record("ending")
    draw, linked = random.Random(options.seed), [device for device in devices if device.habit != "camp"]
    if {"loss", "restore", "restore_files", "burn", "move_all"} & set(options.faults.split(",")):
        load.vouch()

    def flush(devices, times=2):
        for _ in range(times):
            each(lambda device: device("sync", "--timeout", 10, op="flush"), devices)

    flush(linked)
    for _ in range(4 * bool(campers)):
        trip(campers, draw, faithful=True)
    each(lambda device: device("fetch", "--timeout", 20), [device for device in users if device.habit != "camp"])
    for device in campers:
        device("outbox", op="outbox", after_trips=True)
    record("trips over")
    flush(devices, 2)
    each(lambda device: device("fetch", "--timeout", 20), users)
    record("last words")
    for device in users:
        batch = [
            {"to": n, "text": "last", "id": f"last-{device.name}-{n}"} for n in everybody if n != device.person.name
        ]
        device("send", "--json-lines", "--timeout", 0, stdin="".join(json.dumps(line) + "\n" for line in batch))
    flush(users, 2)
    record("flushed")

    def read_all(device):
        device("fetch", "--timeout", 20, last=True)
        for name in [*known_to(device), *groups]:
            if name != device.person.name and (name in people or name in groups):
                look(device, name, 100000, last=True)
        device("outbox", op="outbox", last=True)
        for call in device("roll-call", "list", op="calls", last=True)["out"]:
            if call.get("yours"):
                device(
                    "roll-call", "board", call["number"], op="board", call=[call["from"], call["called_at"]], last=True
                )

    def restore(name):
        device = Device(people[name], "restored", "restored")
        people[name].devices.remove(device)
        device("sync", "--timeout", 20)
        read_all(device)

    each(read_all, users)
    each(restore, draw.sample(everybody[:6], 3))
    cluster.operate("check")
    if "keep" in options.also:
        subprocess.run(["cp", "-a", ROOT / "homes", ROOT / "kept-homes"])
    for node in cluster.nodes:
        node.stop(SIGKILL)
    for node in cluster.nodes + cluster.gone:
        log = node.log.read_text(errors="replace")
        record("log", node=node.name, panics=[line for line in log.splitlines() if "panicked" in line][:3])
    record("end")


if __name__ == "__main__":
    load.run(main)
