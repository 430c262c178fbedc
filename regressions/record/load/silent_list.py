"""Teams have one admin (PO2). Posts wait for a silent staff list and go later; an urgent one exits 3, and `group join` sends it (PO5, PO6).
The map names the list (PO7).    SWARMPOST=... python3 silent_list.py FOLDER --storage 10 --expect-nodes 10
"""

import os
import time

import load
from load import ROOT, Device, Person, cluster, each, options


def main():
    cluster.found(options.directory, options.relays, options.storage, "--expect-nodes", options.expect_nodes)
    registrar, author, reader = devices = [Device(Person(name), "a", "idle") for name in ("reg", "author", "reader")]
    registrar(
        "staff",
        "import",
        "-",
        "--invites",
        ROOT / "files" / "i",
        "--wait",
        stdin="id,name,office,teams\nauthor,author,G,Water\nreader,reader,G,Water\n",
    )
    [one("rejoin", "--invite", ROOT / "files" / "i" / one.person.name) for one in devices[1:]]
    [one("sync") for one in devices * 2]
    registrar("group", "admin", "add", "Water", "author", "--wait")
    team = next(one["group"] for one in registrar("group", "list")["out"] if one["name"] == "Water")
    leaves = [registrar("group", "leave", "Water", *more)["code"] for more in ([], ["--close"])]
    books = cluster.operate("network", "books")[1]
    print("PO2", len(team["admins"]), len(team["posters"]), leaves, "PO7", books, flush=True)
    held = len(team["admins"]) == len(team["posters"]) == 1 and all(leaves) and len(books) == 1
    groups = [f"g{number}" for number in range(6)]
    [author("group", "create", name, "reader", "--wait") for name in groups]
    [one("sync") for one in devices * 2]
    sent, waived = [], 0
    for number, swarm in enumerate(cluster.swarms()):
        [node.stop() for node in swarm]
        time.sleep(2)

        def post(name):
            sent.append(text := f"{name}-{number}")
            first = author("send", name, text, "--id", text, "--urgent", "--wait", "--timeout", 12)
            if first["code"]:
                author("group", "join", name, "--timeout", 3)
            again = author("send", name, text, "--id", text, "--urgent", "--wait", "--timeout", 6)
            return (
                first["code"],
                round(first["t1"] - first["t0"], 1),
                again["code"],
                first["out"][0].get("reason", "")[:50],
            )

        results = each(post, groups)
        print("PO5 PO6", results, flush=True)
        waived += sum(first == 3 and again == 0 for first, _, again, _ in results)
        [node.start() for node in swarm]
        cluster.settle(60), author("sync"), author("sync")
    got = [line["tag"] for line in reader("fetch")["out"]]
    print(f"{waived} waived; {len(got)} of {len(sent)} arrived")
    os._exit(int(not (held and waived and sorted(got) == sorted(sent))))


load.run(main)
