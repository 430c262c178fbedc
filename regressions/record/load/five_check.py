"""Checks a record of five.py. Usage: five_check.py RECORD [--plant]. Exits 0 if it holds, and 1 if not.

A save proves that its swarm is reachable. If no fault begins, or strikes relays, in the next 5 s, each follower must by then have all of that
mailbox's earlier mail, once and in order. Time in which the harness itself stood still is not counted.
"""

import json
import sys
from collections import Counter, defaultdict

of = defaultdict(list)
for line in open(sys.argv[1]):
    event = json.loads(line)
    of[event["kind"]].append(event)
end = max(one["at"] for some in of.values() for one in some)
readers = [one["person"] for one in of["device"] if one["person"] != "sender"]
if "--plant" in sys.argv:
    of["shown"][0]["at"] += 60
    of["shown"].append(dict(of["shown"][20], row=10**9))
    of["follower ended"].append({"by": "planted", "code": 1, "at": 0})
shown, alarms, waits, after_faults = {}, [], [], []
for one in of["shown"]:
    if shown.setdefault((one["by"], one["id"]), one)["row"] != one["row"]:
        alarms.append(f"B3 shown twice: {one}")
alarms += [f"W14 a follower ended: {one}" for one in of["follower ended"]]
alarms += [f"RS2 a false loss: {one}" for one in of["told"] if one["line"]["type"] == "loss" and not of["loss"]]
alarms += [f"RS2 resume failed: {one}" for one in of["moved"] if one["codes"][-1]]
alarms += [f"O24 a node ended: {one}" for one in of["exit"] if not one["asked"]]
alarms += [f"C16 not settled: {one['what']} {one.get('status')}" for one in of["stuck"]]
alarms += [f"harness: {one['error']}" for one in of["harness"]]
faults = [one for one in of["fault"]]
late = defaultdict(list)


def excuses(fault, save):
    """A fault that had begun before the save, and spares the read guards, has left that swarm reachable."""
    if fault["t1"] < save["t0"] or save["t1"] + 5 < fault["t0"]:
        return False
    is_steady = fault["t0"] + 2 < save["t0"] and fault["what"].split()[0] in (
        "long_outage",
        "kill",
        "pause",
        "directory",
        "relay",
        "term",
    )
    return fault["t1"] > save["t1"] and not (
        is_steady and sum(name.startswith("relay") for name in fault["nodes"]) == 0
    )


for box in [*readers, "talk"]:
    mail = [one for one in of["saved"] if one["box"] == box]
    calms = [one["t1"] for one in mail if not any(excuses(fault, one) for fault in faults)]
    for reader in readers if box == "talk" else [box]:
        rows = [shown[reader, one["id"]]["row"] for one in mail if (reader, one["id"]) in shown]
        if rows != sorted(rows) and not of["loss"]:
            alarms.append(f"C6 out of order: {reader} {box}")
        for one in mail:
            calm = next((at for at in calms if at >= one["t1"]), None)
            if (
                calm is None
                or calm > end - 6
                or any(
                    x["since"] - 3 < one["t1"] < x["t1"] + 3 and (reader, one["id"]) not in shown for x in of["loss"]
                )
            ):
                continue
            at = shown.get((reader, one["id"]), {"at": end})["at"]
            stood = sum(max(0, min(x["t1"], at) - max(x["t0"], calm)) for x in of["stall"])
            waits.append(at - calm)
            last = max((f for f in faults if f["t1"] <= calm), key=lambda f: f["t1"], default=None)
            if last and calm - last["t1"] < 10:
                after_faults.append(at - calm)
            if at - calm - stood > 5:
                late[last and (round(last["t1"]), last["what"])].append(
                    (round(at - calm, 1), reader, box, one["id"], round(calm, 1), round(stood, 1))
                )
alarms += [
    f"L1 late after {fault}: {len(some)} for {len({x[1] for x in some})} followers; (wait, reader, mailbox, id, reachable, stood still) {sorted(some)[:-4:-1]}"
    for fault, some in late.items()
]
print(*alarms, sep="\n")
print(
    f"{len(of['probe'])} commands, {len(of['saved'])} saved, {len(waits)} waits ({len(after_faults)} just after faults), longest {max(waits, default=0):.1f} s;",
    f"stood still {sum(x['t1'] - x['t0'] for x in of['stall']):.0f} s; faults",
    dict(Counter(f["what"].split()[0] for f in faults)),
)
sys.exit(bool(alarms))
