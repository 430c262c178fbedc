"""Proves that check.py can fail: plants one violation at a time in a record, and wants that rule to find more than before.

python3 plants.py FOLDER/record.jsonl        # a short run with the default options and `--faults below_three,kill,term`
"""

import json
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from check import ID_TAKEN, NEVER, Check, load

PLANTS = {}


def plant(rule):
    return lambda work: PLANTS.setdefault(rule, work)


def commands(check, verb, code=0, **fields):
    return [
        c
        for c in check.commands
        if c["words"][0] == verb
        and c["code"] == code
        and not c["signal"]
        and all(c.get(k) == v for k, v in fields.items())
    ]


def sights(check, habit="restored", large=False, group=False):
    """Plain cases: (device, message, command, line), in a mailbox that nobody drops."""
    for device, seen in check.seen.items():
        if check.devices[device]["habit"] == habit and not check.drops[check.person(device)]:
            for message, found in seen.items():
                command, line = found[0]
                if (
                    (message.large, message.to in check.groups) == (large, group)
                    and len(message.sends) == 1
                    and command["words"][0] == "fetch"
                    and line["type"] == "message"
                ):
                    if (
                        message.saved < NEVER
                        and (not large or line.get("data"))
                        and line["row"] not in check.deleted[device]
                    ):
                        yield device, message, command, line


def erase(check, device, message):
    for command, line in check.seen[device][message]:
        command["out"].remove(line)


def swap(check, fits):
    found = list(sights(check))
    a, b = next((a, b) for a in found for b in found if a[0] == b[0] and a[1].saved < b[1].written and fits(a[1], b[1]))
    rows = a[3]["row"], b[3]["row"]
    for sight, row in zip((b, a), rows, strict=False):
        for _, line in check.seen[sight[0]][sight[1]]:
            line["row"] = row


def hold_back(check, least, most):
    """Moves a line to a later fetch."""
    for _device, message, command, line in sights(check, "poller"):
        if least < command["t0"] - message.saved < most and command["code"] == 0 and not command["signal"]:
            return line.update(at=command["t1"] + 3)
    device, message, command, line = next(sights(check))
    line["at"] += 60


def first_line(check, verb, kind):
    return next(line for command in commands(check, verb, last=True) for line in command["out"] if line["type"] == kind)


plant("B1 C2 G1 G5 lost")(lambda c: erase(c, *next(sights(c))[:2]))
plant("W13 dropped mail is counted")(lambda c: erase(c, *next(sights(c))[:2]))
plant("B2 C8 visible in 5 s")(lambda c: hold_back(c, 5, 60))
plant("C28 fetch after send")(lambda c: hold_back(c, 0, 5))
plant("B1 invented")(lambda c: next(sights(c))[3].update(id="other", tag="other"))
plant("W12 text")(lambda c: next(sights(c))[3].update(text="other"))
plant("F1 F7 file")(lambda c: next(sights(c, large=True))[3].update(data="other"))
plant("W8 urgent mark")(lambda c: (line := next(sights(c))[3]).update(urgent=not line.get("urgent")))
plant("B3 C10 W10 once")(lambda c: (sight := next(sights(c)))[2]["out"].append(dict(sight[3])))
plant("W11 row")(lambda c: next(sights(c))[3].update(row=10**6))
plant("C6 saved before written comes first")(lambda c: swap(c, lambda a, b: True))
plant("C6 C29 one order")(lambda c: swap(c, lambda a, b: True))
plant("W7 order written")(
    lambda c: swap(
        c, lambda a, b: a.sends[0]["device"] == b.sends[0]["device"] and a.sends[0]["out"] and b.sends[0]["out"]
    )
)
plant("B2 C7 printed in order")(lambda c: (line := next(sights(c))[3]).update(at=line["at"] + 60))
plant("C6 L10 no file is printed before earlier text")(
    lambda c: (line := list(sights(c, large=True))[-1][3]).update(at=line["at"] - 5)
)
plant("C13 refused is not stored")(
    lambda c: c.states[(m := next(sights(c))[1]).sends[0]["device"], m][-1][1].update(state="refused")
)
plant("W9 cancelled never arrives")(
    lambda c: c.states[(m := next(sights(c))[1]).sends[0]["device"], m][-1][1].update(state="cancelled")
)
plant("W4 G13 queued mail is sent")(
    lambda c: c.states[(m := next(sights(c))[1]).sends[0]["device"], m][-1][1].update(state="queued")
)
plant("W1 exit code")(lambda c: commands(c, "send")[0].update(code=1))
plant("W2 json")(lambda c: commands(c, "send")[0]["out"][0].pop("v"))
plant("W4 W5 exit code fits state")(
    lambda c: next(x for x in commands(c, "send") if "--wait" in x["words"])["out"][0].update(resend="queued")
)
plant("W4 W5 time")(lambda c: (x := commands(c, "send")[0]).update(t1=x["t1"] + 70))
plant("W6 reused ID")(lambda c: [x.update(code=0) for x in commands(c, "send", 2, reuse=True)])
plant("W6 only a reused ID is refused")(lambda c: next(sights(c))[1].sends[0].update(code=2))
plant("G1 a member may post")(
    lambda c: next(s for s in sights(c, group=True) if s[1].to == "g0")[1].sends[0].update(code=2)
)
plant("W14 ends")(lambda c: commands(c, "fetch")[0].update(signal=["HUNG", 0]))
plant("C14 L4 works at the end")(lambda c: commands(c, "fetch", last=True)[0].update(code=5))
plant("W15 W18 gone from the outbox means saved")(
    lambda c: commands(c, "sync", last=True)[0]["out"][0].update(outbox=1)
)
plant("C9 no false loss")(lambda c: first_line(c, "status", "status").update(losses=1))
plant("W30 no damage")(lambda c: first_line(c, "status", "status").update(failed=10**4))
plant("C4 W13 no early expiry")(lambda c: first_line(c, "status", "status").update(expired=1))
plant("W18 status at rest")(lambda c: first_line(c, "status", "status").update(new=1))
plant("C3 nothing dropped unasked")(
    lambda c: [x["out"][0].update(dropped=10**4) for x in commands(c, "status", last=True)]
)
plant("W19 history keeps all")(
    lambda c: (sight := c.seen[(s := next(sights(c)))[0]][s[1]][-1])[0]["out"].remove(sight[1])
)
plant("B3 C10 once in history")(
    lambda c: (sight := c.seen[(s := next(sights(c, group=True)))[0]][s[1]][-1])[0]["out"].append(dict(sight[1]))
)
plant("F1 F10 file arrives")(
    lambda c: c.seen[(s := next(sights(c, large=True)))[0]][s[1]][-1][1]["file"].update(state="lost")
)
plant("W10 whole mail is printed")(lambda c: (sight := next(sights(c)))[2]["out"].remove(sight[3]))
plant("G2 G6 G21 members agree")(
    lambda c: [x["out"].pop() for x in commands(c, "group", last=True) if x["words"][1] == "members" and x["out"]]
)
plant("G4 removed reads nothing new")(lambda c: removal(c, (s := next(sights(c, group=True)))[1].to, c.person(s[0])))
plant("G4 G8 removed posts nothing")(lambda c: removal(c, (m := next(sights(c, group=True))[1]).to, m.sender))
plant("B4 C12 no quorum")(lambda c: c.extra.append({"kind": "no_quorum", "t0": 0, "t1": NEVER}))
plant("C8 no quorum, no end")(lambda c: c.extra.append({"kind": "no_quorum", "t0": 0, "t1": NEVER}))
plant("O24 O32 node exits")(lambda c: c.extra.append({"kind": "exit", "code": 1, "asked": None}))
plant("O24 no panic")(lambda c: c.events["log"][0].update(panics=["panicked"]))
plant("B5 P2 logs")(lambda c: c.events["log"][0].update(leaks=["an address"]))
plant("C23 swarm size")(lambda c: c.events["round"][0].update(swarms=[["a"] * 4]))
plant("C16 C22 C33 C34 O2 heals alone")(lambda c: c.extra.append({"kind": "stuck", "at": 0, "what": "planted"}))
plant("O5 check")(lambda c: c.events["operator"][-1].update(code=6))
plant("C4 C31 expired mail is gone")(
    lambda c: (
        c.options.update(retention=1),
        c.events["round"].clear(),
        [x.update(t0=x["t0"] + 500) for x in c.by_device[next(sights(c))[0]]],
    )
)


def removal(check, group, person):
    for change in check.events["member"]:
        change["person"] = None
    check.extra.append({"kind": "member", "group": group, "person": person, "verb": "remove", "t0": 0, "t1": 0})


@plant("A1 unknown stays unknown")
def _(check):
    message = next(s[1] for s in sights(check) if s[1].sends[0]["out"])
    states = check.states[message.sends[0]["device"], message]
    states[0][1]["state"], states[-1][1]["state"] = "unknown", "refused"


@plant("C11 first text stands")
def _(check):
    _, message, _, line = next(s for s in sights(check) if s[1].sends[0]["letter"]["label"])
    again = json.loads(json.dumps(message.sends[0]))
    again.update(t0=message.saved + 1, t1=message.saved + 2, out=[])
    again["letter"]["text"] = line["text"] = "second"
    check.extra.append(again)


plant("C11 one text is saved and shown")(lambda c: next(sights(c))[3].update(tag="other"))
plant("C11 W6 only a taken ID fails")(
    lambda c: commands(c, "send")[0]["out"][0].update(state="failed", reason=ID_TAKEN)
)


@plant("W15 a failure is told")
def _(check):
    next(sights(check))[3].update(state="failed")


@plant("C3 W20 drop takes only what a device has")
def _(check):
    person, drops = next((person, drops) for person, drops in check.drops.items() if drops)
    message = next(m for m in check.by_mailbox[person] if m.saved < NEVER)
    for device in {drop["device"] for drop in drops}:
        erase(check, device, message)


@plant("W20 dropped mail is gone")
def _(check):
    drop = [x for x in commands(check, "drop") if not x["out"][0]["kept"]][-1]
    person = check.person(drop["device"])
    line = next(
        s[0][1]
        for m, s in check.seen[drop["device"]].items()
        if m.to == person and not m.large and check.printed[drop["device"]][m] < drop["t0"]
    )
    commands(check, "fetch", device=f"{person}.restored")[0]["out"].append({**line, "row": 10**6})


@plant("F8 save")
def _(check):
    check.extra.append(
        {
            **commands(check, "status", device=next(sights(check))[0])[0],
            "words": ["save", "1"],
            "code": 1,
            "last": False,
            "out": [],
        }
    )
    for change in check.events["member"]:
        change["kind"] = "ignored"


def slow_follower(check, seconds):
    for event in check.events["round"] + check.events["link"]:
        event["kind"] = "ignored"
    for device, message, command, line in sights(check, "follower"):
        if not check.devices[device]["link"] and command["signal"] and command["t0"] < message.saved:
            line["at"] += seconds
            command["signal"][1] += seconds


plant("C14 C17 C22 C26 C35 mail flows")(
    lambda c: (slow_follower(c, 0), [x.update(code=5) for x in commands(c, "fetch", last=True)])
)
plant("L1 follower in 5 s")(lambda c: slow_follower(c, 6))
plant("L3 L4 follower resumes")(lambda c: slow_follower(c, 100))


def attempt(rule):
    events = load(sys.argv[1])
    check = Check(events, judge=False)
    check.extra = []
    PLANTS[rule](check)
    return Counter(found for found, _ in Check(events + check.extra).found)[rule]


if __name__ == "__main__":
    before = Check(load(sys.argv[1]))
    known, missed = Counter(rule for rule, _ in before.found), 0
    with ProcessPoolExecutor(3) as pool:
        for rule, attempted in [(rule, pool.submit(attempt, rule)) for rule in PLANTS]:
            if attempted.exception() or attempted.result() <= known[rule]:
                missed += 1
                print(f"MISSED {rule} {attempted.exception()!r}")
    print(f"rules without a plant: {sorted(set(before.counts) - set(PLANTS))}")
    print(f"{len(PLANTS) - missed} of {len(PLANTS)} planted violations were found")
    sys.exit(int(bool(missed)))
