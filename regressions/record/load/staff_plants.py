"""Plants violations in a sound record of staff.py that has no loss, and says whether staff_check.py finds each."""

import json
import sys

from staff_check import check


def lines(record, holds):
    return [
        line
        for one in record
        if one["kind"] == "command"
        for line in one["out"]
        if line["type"] == "message" and holds(one, line)
    ]


def earlier(record, kind):
    for one in record:
        if one["kind"] == kind:
            one.update({name: one[name] - 25 for name in ("t0", "t1", "told") if name in one})


def change(holds, **fields):
    return lambda record: [line.update(fields) for line in lines(record, holds)]


PLANTS = {
    "V6 a thief has no name in the end": change(lambda _, line: line.get("doubt") == "signed_out", doubt=None),
    "CW4 a thief changes nothing in the end": change(
        lambda _, line: line.get("doubt") == "signed_out", revises={"id": "x"}
    ),
    "E6 the revoked have no name": change(lambda _, line: line.get("doubt") == "revoked", doubt=None),
    "V9 E6 keeps its name": change(lambda _, line: line["from"] == "s3", doubt="revoked"),
    "V6 PO4 signed out reads no mail": lambda record: earlier(record, "sign-out"),
    "V6 PO4 signed out reads no post": lambda record: earlier(record, "sign-out"),
    "E5 PO3 revoked reads nothing": lambda record: earlier(record, "revoked"),
    "T1 the author's timer": change(lambda one, _: one["words"][0] == "fetch", disappears_after=7),
    "T1 disappears": lambda record: [
        line.update(at=line["at"] - 40) for line in lines(record, lambda one, _: one["words"][0] == "fetch")
    ],
    "RC2 no receipt by itself": change(lambda _, line: line.get("to") == "mute", receipt="delivered"),
    "CW2 withdrawn": change(lambda _, line: line.get("withdrawn"), withdrawn=None),
    "B1 T1 is printed": change(lambda one, _: one["device"] == "mute.a", id="gone"),
    "CW3 disappears no later": lambda record: [
        one["out"][0].pop("disappears_after", 0) for one in record if one.get("op") == "correct" and one["out"]
    ],
    "VO4 a new call replaces": lambda record: [
        line.update(open=True) for one in record if one.get("op") == "calls" for line in one["out"]
    ],
    "VO6 no order without the right": lambda record: [one.update(code=0) for one in record if one.get("op") == "start"],
    "E1 E12 the staff list is current": lambda record: [
        one["seen"].update(s1=["v0", "enrolled"]) for one in record if one["kind"] == "staff list"
    ],
}
missed = []
for rule, plant in PLANTS.items():
    record = [json.loads(line) for line in open(sys.argv[1])]
    plant(record)
    missed += [rule] * (not check(record)[2][rule])
print(f"{len(PLANTS) - len(missed)} of {len(PLANTS)} found; missed: {missed}")
sys.exit(bool(missed))
