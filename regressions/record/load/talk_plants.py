"""Plants one violation at a time in a record of talk.py, and fails if talk_check.py misses one. Usage: talk_plants.py RECORD"""

import json
import sys

from talk_check import Check, root

TEXT = open(sys.argv[1]).read().splitlines()


def fresh():
    return [json.loads(line) for line in TEXT]


def lines(events, op, test=lambda one, line: True):
    return [
        (one, line)
        for one in events
        if one["kind"] == "command" and (one.get("op") or one["words"][0]) == op
        for line in one["out"]
        if test(one, line)
    ]


def final(events, test):
    return lines(
        events,
        "look",
        lambda one, line: one.get("last") and line.get("group") != "news" and not line.get("is_order") and test(line),
    )


def got(line):
    return (
        line["state"] == "received"
        and line["id"][0] == "m"
        and line.get("text")
        and not line.get("file")
        and line["from"][0] == "p"
    )


def theirs(pairs):
    return [(one, line) for one, line in pairs if line["from"] != one["device"].partition(".")[0]]


def drop(pair):
    pair[0]["out"].remove(pair[1])


def twice(pair, **changes):
    pair[0]["out"].append({**pair[1], **changes})


def swap(events):
    for _, line in lines(events, "look", lambda one, _: one.get("last") and one["device"] == "p6.a"):
        line["row"] = -line["row"]


def revive(events):
    for _one, line in final(
        events, lambda line: line.get("withdrawn") and line["id"][0] == "m" and line["state"] == "received"
    ):
        line.update(text=line["id"], withdrawn=False, superseded=False)


def revert(events):
    for one, line in final(events, lambda line: line.get("former_text") and line["id"][0] == "m"):
        for other in one["out"]:
            if root(other) == line["id"]:
                other.update(text="", superseded=True)
        line.update(text=line["id"], superseded=False)


def old_order(events):
    before = {one["tag"]: one["knows"] for one in events if one.get("op") == "order"}
    for _one, line in lines(events, "calls", lambda one, line: one.get("last") and line["text"] in before)[::2]:
        line["text"] = before[line["text"]]


def board(was, **changes):
    return lambda e: [line.update(changes) for _, line in lines(e, "board", lambda one, line: line.get("state") == was)]


def unprint(events, op):
    for pair in lines(
        events, op, lambda one, line: line["type"] == "message" and got(line) and "--follow" not in one["words"]
    )[:40]:
        drop(pair)


def stranger_posts(events):
    refused = next(one for one in events if one.get("op") == "say" and one["to"] == "news" and one["code"] == 2)
    events[:] = [one for one in events if one["kind"] != "poster"]
    one = next(
        one
        for one in events
        if one.get("last") and one.get("to") == "news" and one["device"][:2] != refused["device"][:2]
    )
    one["out"].append(
        {
            "type": "message",
            "id": refused["tag"],
            "text": refused["tag"],
            "from": refused["device"][:2],
            "row": 10**6,
            "state": "received",
            "at": 0,
        }
    )


def append(**event):
    return lambda events: events.insert(-1, {"at": 0, **event})


PLANTS = {
    "B1 saved mail": lambda e: drop(theirs(final(e, got))[-1]),
    "G2 all readers": lambda e: drop(theirs(final(e, lambda line: got(line) and line.get("group")))[-1]),
    "B3 history": lambda e: twice(final(e, got)[0]),
    "B3 a message has one row": lambda e: twice(
        lines(e, "fetch", lambda _, line: line["type"] == "message")[0], row=10**6
    ),
    "F1": lambda e: lines(e, "fetch", lambda _, line: line.get("data"))[0][1].update(data="other"),
    "W10": lambda e: unprint(e, "fetch"),
    "C28": lambda e: unprint(e, "fetch"),
    "CO7": lambda e: unprint(e, "open"),
    "CO5": lambda e: unprint(e, "open"),
    "CO6": lambda e: next(one for one in e if one.get("op") == "open" and not one["damaged"]).update(code=1),
    "CO12": lambda e: next(one for one in e if one.get("after_trips"))["out"].append(
        {"type": "message", "id": "x", "state": "unknown", "at": 0}
    ),
    "W15": lambda e: next(one for one in e if one.get("op") == "outbox" and one.get("last"))["out"].append(
        {"type": "owed"}
    ),
    "W7": swap,
    "C6": swap,
    "CW1 words": lambda e: final(e, got)[0][1].update(text="m0"),
    "CW1 a saved correction": revert,
    "CW5 replaced words": revert,
    "CW5 all devices": lambda e: theirs(final(e, lambda line: line.get("kind") == "correction" and line.get("text")))[
        0
    ][1].update(text=""),
    "CW5 some version": lambda e: final(e, got)[0][1].update(text=""),
    "CW5 at most one": lambda e: [
        line.update(text=line["former_text"]) for _, line in final(e, lambda line: line.get("former_text"))
    ],
    "CW7": lambda e: final(e, got)[0][1].update(superseded=True),
    "CW2 a saved withdrawal": revive,
    "CW2 a withdrawal is for good": revive,
    "CW2 no words": lambda e: final(e, lambda line: line.get("withdrawn"))[0][1].update(former_text="m1"),
    "CW4": lambda e: final(e, got)[0][1].update(withdrawn=True),
    "RE1 a reply quotes": lambda e: final(e, lambda line: line.get("reply_to", {}).get("row"))[0][1]["reply_to"].update(
        id="m0"
    ),
    "RE1 a reply finds": lambda e: [
        line["reply_to"].update(row=None) for _, line in final(e, lambda line: line.get("reply_to"))
    ],
    "RE2": lambda e: [line["reply_to"].update(text="old") for _, line in final(e, lambda line: line.get("reply_to"))],
    "RC1 delivered": lambda e: next(one for one in e if one["kind"] == "receipts").update(held={}),
    "RC1 a receipt shows": lambda e: [line.pop("receipt") for _, line in final(e, lambda line: line.get("receipt"))],
    "RC1 posts": lambda e: final(e, lambda line: line.get("group"))[0][1].update(receipt="delivered"),
    "RC3 acknowledged": lambda e: [
        line.update(receipt="acknowledged") for _, line in final(e, lambda line: line.get("receipt"))
    ],
    "RC3 a saved got-it": lambda e: [
        line.update(receipt="delivered") for _, line in final(e, lambda line: line.get("receipt"))
    ],
    "PO1": stranger_posts,
    "VO1 every member": lambda e: drop(lines(e, "calls", lambda one, _: one.get("last"))[0]),
    "VO1 all agree": old_order,
    "VO1 the latest": old_order,
    "VO2": old_order,
    "VO3": lambda e: lines(
        e, "calls", lambda one, line: one.get("last") and not line.get("closed") and not line.get("replaced_by")
    )[0][1].update(closed=True),
    "H3 a saved call": board("needs_help", state="safe"),
    "H3 safe ends": board("safe", state="needs_help"),
    "H4 counts": board("safe", state="silent"),
    "H4 every member": lambda e: drop(
        lines(e, "board", lambda one, line: one.get("last") and line["type"] == "board_entry")[0]
    ),
    "H4 nobody": lambda e: [
        line.update(state="silent") for _, line in lines(e, "board", lambda _, line: line.get("state"))
    ],
    "H4 safe only": board("silent", state="safe"),
    "H4 help only": board("silent", state="needs_help"),
    "VO5 safe only": board("silent", state="safe"),
    "VO5 a saved safe": board("safe", state="has_it"),
    "H2": board("needs_help", note="other"),
    "L1": lambda e: [
        line.update(at=line["at"] + 30) for _, line in lines(e, "fetch", lambda one, _: "--follow" in one["words"])
    ],
    "M4": lambda e: (
        e.__setitem__(slice(None), [x for x in e if x["kind"] != "loss"]),
        final(e, got)[0][1].update(sending_again=True),
    ),
    "E6": lambda e: final(e, got)[0][1].update(doubt="unchecked"),
    "W5": lambda e: lines(e, "say", lambda one, _: "--wait" in one["words"] and one["code"] == 0)[0][1].update(
        state="unknown"
    ),
    "W1 ": lambda e: next(one for one in e if one.get("op") == "look").update(code=101),
    "W14": lambda e: next(one for one in e if one.get("op") == "look").update(signal=["HUNG", 0]),
    "B4": append(kind="no_quorum", t0=0, t1=1e6),
    "RS1": append(kind="moved", started=0, asked=1e6, codes=[0], verdict=[]),
    "RS2 resume": append(kind="moved", started=0, asked=0, codes=[3], verdict=[]),
    "RS2 no false": lambda e: next(one for one in e if one.get("op") == "look")["err"].append({"type": "expired"}),
    "O24 no node": append(kind="exit", asked=None, code=1),
    "O24 no panic": append(kind="log", panics=["panicked"]),
    "C16": append(kind="round", swarms=None),
}

before, missed, tried = Check(fresh()).run().alarms, [], 0
for name, plant in PLANTS.items():
    if sys.argv[2:] and not name.startswith(tuple(sys.argv[2:])):
        continue
    events, tried = fresh(), tried + 1
    try:
        plant(events)
    except (IndexError, StopIteration):
        missed.append(f"{name} (no place for it)")
        continue
    after = Check(events).run().alarms
    if not any(rule.startswith(name) and len(alarms) > len(before.get(rule, [])) for rule, alarms in after.items()):
        missed.append(name)
print(f"{tried} plants; missed: {missed}")
sys.exit(bool(missed))
