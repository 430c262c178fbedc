"""Checks a record of staff.py: 0 holds, 1 broken, 2 no verdict. `--all` counts each rule's checks."""

import json
import sys
from collections import Counter, defaultdict

NEVER, GROUPS = 1e9, ("Water", "priv", "timed")


def check(lines):
    events, counts, found = defaultdict(list), Counter(), defaultdict(list)
    for line in lines:
        events[line["kind"]].append(line)

    def expect(held, rule, *detail):
        counts[rule] += 1
        held or found[rule].append(" ".join(map(str, detail)))

    def person(device):
        return device.partition(".")[0]

    commands = sorted(events["command"], key=lambda one: one["t0"])
    out = {victim: one for one in events["sign-out"] for victim in one["victims"]}
    spells = defaultdict(list)
    for one in events["revoked"]:
        end = next((it for it in events["reinstated"] if it["person"] == one["person"] and it["t0"] >= one["t1"]), None)
        spells[one["person"]].append((one["t0"], one["t1"], end["t0"] if end else NEVER, end["t1"] if end else NEVER))
    losses, healthy = (
        events["loss"],
        lambda device: device not in out and not any(it[2] == NEVER for it in spells[person(device)]),
    )
    reads = defaultdict(list)
    for one in commands:
        if one["words"][0] in ("fetch", "sync") and one["code"] == 0 and not one["signal"]:
            reads[one["device"]].append(one)

    def read_from(device, by):
        """When the last whole read began that had ended by then."""
        return max((one["t0"] for one in reads[device] if one["t1"] <= by), default=0)

    letters = {}
    for one in commands:
        if one.get("op") in ("say", "correct", "withdraw") and one["out"] and one["out"][0]["type"] == "sent":
            sent = one["out"][0]
            if sent["id"] not in letters and (one["op"] != "withdraw" or sent.get("kind") == "withdrawal"):
                if one["op"] == "withdraw" and sent["written_at"] / 1000 + 2 < events["options"][0]["wall"] + one["t0"]:
                    continue
                saved = one["t1"] if sent["state"] == "saved" else NEVER
                letters[sent["id"]] = dict(
                    one,
                    id=sent["id"],
                    saved=saved,
                    timer=sent.get("disappears_after"),
                    urgent=sent.get("urgent"),
                    cancelled=False,
                )
    sights, printed = [], defaultdict(dict)
    for one in commands:
        for line in one["out"]:
            letter = letters.get(line.get("id")) if line["type"] in ("message", "preview") else None
            if letter:
                sights.append((one, line, letter))
                if line["state"] == "received" or line["state"] == "saved":
                    letter["saved"] = min(letter["saved"], line["at"])
                if one["words"][0] == "fetch":
                    first = printed[one["device"]].setdefault(line["id"], line)
                    expect(
                        first["row"] == line["row"],
                        "B3 once",
                        one["device"],
                        line["id"],
                        first["row"],
                        line["row"],
                        line["at"],
                    )

    def stolen(letter):
        return letter["device"] in out and letter["t0"] > out[letter["device"]]["t1"]

    def honest(letter):
        """Saved while its device certainly had the right."""
        end = min(letter["saved"], NEVER - 1)
        return (
            (letter["device"] not in out or end < out[letter["device"]]["t0"])
            and not any(letter["t0"] < it[3] and it[0] < end for it in spells[person(letter["device"])])
            and not any(
                loss["t1"] > letter["t0"]
                for loss in losses
                if letter["device"] in out or spells[person(letter["device"])]
            )
        )

    for one, line, letter in sights:
        device, author, at = one["device"], person(letter["device"]), line["at"]
        about = (
            device,
            one["words"][0],
            f"#{one['n']} at {at}:",
            letter["id"][:8],
            letter["op"],
            "by",
            letter["device"],
            "to",
            letter["to"],
            "at",
            letter["t0"],
            "saved",
            letter["saved"],
            "doubt",
            line.get("doubt"),
        )
        is_mine, is_post = person(device) == author, letter["to"] in GROUPS
        if not is_mine:
            expect(is_post or letter["to"] == person(device), "B5 right reader", *about)
            may_be_undone = letter["device"] in out or spells[author]  # T5
            expect(
                line.get("disappears_after") == letter["timer"] or may_be_undone,
                "T1 the author's timer",
                *about,
                line.get("disappears_after"),
                letter["timer"],
            )
        if device in out and letter["device"] != device:
            since = out[device]["told" if is_post else "t1"]
            expect(
                letter["t0"] < since,
                f"V6 PO4 signed out reads no {'post' if is_post else 'mail'}",
                *about,
                "out",
                out[device]["t1"],
                since,
            )
        for _, since, until, _ in spells[person(device)] * (not is_mine):
            expect(not (since < letter["t0"] and at < until), "E5 PO3 revoked reads nothing", *about, since)
        if not healthy(device) and (device not in out or at > out[device]["t0"]) or letter["device"] == device:
            continue
        if honest(letter):
            expect(line.get("doubt") not in ("revoked", "signed_out"), "V9 E6 keeps its name", *about)
            expect(not one.get("stage") or not line.get("doubt") or losses, "V9 E6 is checked in the end", *about)
            expect(letter["op"] == "say" or line.get("revises"), "CW1 a change counts", *about)
        if stolen(letter):
            has_heard = (
                one.get("stage")
                or "--follow" not in one["words"]
                and (one["t0"] if one["words"][0] == "fetch" and one["code"] == 0 else read_from(device, one["t0"]))
                > max(out[letter["device"]]["told"], letter["saved"] - 3)
            )
            if has_heard:
                expect(
                    line.get("doubt") and not line.get("from_name"),
                    "V6 a thief has no name" + " in the end" * bool(one.get("stage")),
                    *about,
                )
                expect(
                    line.get("doubt") == "unchecked" or not line.get("revises"),
                    "CW4 a thief changes nothing" + " in the end" * bool(one.get("stage")),
                    *about,
                )
        for _, since, until, _ in spells[author]:
            heard = (
                one["t0"]
                if one["words"][0] == "fetch" and one["code"] == 0 and "--follow" not in one["words"]
                else read_from(device, one["t0"])
            )
            if since < letter["t0"] and at < until and heard > since:
                expect(line.get("doubt") and not line.get("from_name"), "E6 the revoked have no name", *about, since)
                expect(
                    line.get("doubt") == "unchecked" or not line.get("revises"),
                    "CW4 the revoked change nothing",
                    *about,
                )
    for one, line, letter in sights:
        device = one["device"]
        about = (
            device,
            f"#{one['n']} at {line['at']}:",
            letter["id"][:8],
            letter["op"],
            "by",
            letter["device"],
            "to",
            letter["to"],
            "at",
            letter["t0"],
            "timer",
            letter["timer"],
        )
        if letter["to"] == "mute":
            expect(line.get("receipt") is None, "RC2 no receipt by itself", *about, line.get("receipt"))
        expect(line.get("receipt") != "expired", "RC4 not expired early", *about)
        if letter["timer"] and one["words"][0] == "history":
            began = (
                letter["saved"]
                if device == letter["device"]
                else printed[device].get(letter["id"], {}).get("at", NEVER)
            )
            is_going = line["state"] not in ("saved", "received") or line.get("resend")
            if not is_going and device != letter["device"]:
                expect(one["t0"] < began + letter["timer"] + 12, "T1 disappears", *about, "shown", began)
            if one.get("stage") == "after timers" and healthy(device):
                expect(is_going, "T1 nothing is left", *about, line["state"], "shown", began)
    versions = defaultdict(list)
    for letter in letters.values():
        first = letters.get(letter.get("root"))
        if first:
            versions[first["id"]].append(letter)
            about = (
                letter["device"],
                f"#{letter['n']}",
                letter["op"],
                "of",
                first["id"],
                "by",
                first["device"],
                letter["timer"],
                first["timer"],
            )
            expect(
                not first["timer"] or letter["timer"] and letter["timer"] <= first["timer"],
                "CW3 disappears no later",
                *about,
            )
            expect(
                letter["urgent"] or not first["urgent"] or letter["out"][0].get("superseded"), "CW3 as urgent", *about
            )
    last = defaultdict(dict)
    for one, line, letter in sights:
        if one.get("stage") == "last" and one["op"] == "look":
            expect(
                letter["id"] not in last[one["device"]],
                "B3 once in history",
                one["device"],
                letter["id"],
                letter["to"],
                letter["device"],
            )
            last[one["device"]][letter["id"]] = line
    devices = [one["device"] for one in events["device"] if healthy(one["device"]) and one["device"] != "reg.a"]
    for letter in letters.values():
        about = (
            letter["id"][:8],
            letter["op"],
            "by",
            letter["device"],
            "to",
            letter["to"],
            "at",
            letter["t0"],
            "saved",
            letter["saved"],
            "timer",
            letter["timer"],
        )
        is_post = letter["to"] in GROUPS
        readers = [
            it
            for it in devices
            if (person(it) == letter["to"] or is_post and not spells[person(it)])
            and person(it) != person(letter["device"])
        ]
        may_be_lost = any(loss["t1"] > letter["t0"] for loss in losses) and (
            letter["timer"]
            or not healthy(letter["device"])
            or versions[letter.get("root", letter["id"])]
            or is_post
            and spells[person(letter["device"])]
        )
        if letter["saved"] < NEVER and not may_be_lost and (honest(letter) or not is_post):
            for device in readers:
                has = [it for it in printed if person(it) == person(device)] if letter["timer"] else [device]
                expect(any(letter["id"] in printed[it] for it in has), "B1 T1 is printed", device, *about)
                expect(letter["timer"] or letter["id"] in last[device], "B1 T1 stays", device, *about)
        if (
            healthy(letter["device"])
            and honest(letter)
            and not versions[letter.get("root", letter["id"])]
            and not spells[letter["to"]]
            and not (is_post and spells[person(letter["device"])])
        ):
            expect(letter["saved"] < NEVER, "L4 leaves in the end", *about)
        later = versions[letter["id"]]
        if letter["op"] == "say" and not letter["timer"] and not any(it["timer"] for it in later) and not losses:
            sure = [it for it in later if honest(it) and it["saved"] < NEVER]
            for device in readers:
                if line := last[device].get(letter["id"]):
                    expect(not sure or line.get("superseded"), "CW1 first words give way", device, *about)
                    expect(
                        all(it["op"] != "withdraw" for it in sure) or line.get("withdrawn"),
                        "CW2 withdrawn",
                        device,
                        *about,
                    )
                    tries = [it for it in commands if it.get("root") == letter["id"] and not stolen(it)]
                    expect(tries or not line.get("superseded"), "CW4 a thief's change does not stand", device, *about)
            if sure:
                standing = {
                    it: sorted(
                        v["id"][:8]
                        for v in later
                        if (seen := last[it].get(v["id"])) and seen.get("revises") and not seen.get("superseded")
                    )
                    for it in readers
                    if letter["id"] in last[it]
                }
                expect(len(set(map(str, standing.values()))) <= 1, "CW5 readers agree", *about, standing)
    for one in events["staff list"]:
        device, heard = one["device"], read_from(one["device"], one["t0"])
        done = [
            it
            for it in events["import"]
            if it["code"] == 0
            and it["t1"] < heard
            and not any(it["t0"] < loss["t1"] + 30 and loss["stopped"] < one["t1"] for loss in losses)
        ]
        if done and healthy(device) and not spells[person(device)]:
            behind = [
                name
                for name, version in done[-1]["offices"].items()
                if not spells[name] and int((one["seen"].get(name) or ["v-1"])[0][1:]) < version
            ]
            expect(
                not behind,
                "E1 E12 the staff list is current",
                device,
                one["t0"],
                "read",
                heard,
                "import",
                done[-1]["t1"],
                len(behind),
                behind[:3],
            )
            for name, all_ in spells.items():
                for _, since, until, _back in all_:
                    state = (one["seen"].get(name) or [0, None])[1]
                    expect(
                        not (since < heard and one["t1"] < until)
                        or state in (None, "revoked")
                        and (state or device != "reg.a"),
                        "E12 a revocation shows",
                        device,
                        one["t0"],
                        name,
                        state,
                    )
    starts = {one["tag"]: one for one in commands if one.get("op") == "start"}
    for one in commands:
        if one.get("op") == "calls" and healthy(one["device"]) and not spells[person(one["device"])] and not losses:
            heard = read_from(one["device"], one["t0"])
            for line in one["out"]:
                start = starts.get(line.get("text"))
                if start and line.get("open") and start["code"] == 0:
                    newer = [
                        it["tag"]
                        for it in starts.values()
                        if person(it["device"]) == person(start["device"])
                        and it["code"] == 0
                        and start["t1"] < it["t0"]
                        and it["t1"] < heard
                    ]
                    expect(not newer, "VO4 a new call replaces", one["device"], one["t0"], start["tag"], newer)
        if one.get("op") == "start" and person(one["device"]) == "s3":
            before = [it for it in events["poster"] if it["t0"] < one["t1"]]
            if before and before[-1]["verb"] == "remove" and before[-1]["t1"] < one["t0"]:
                expect(one["code"] != 0, "VO6 no order without the right", one["device"], one["t0"], one["tag"])
        if not one["signal"] and one.get("op") != "start":
            expect(
                one["code"] in (0, 2, 3, 4, 5),
                "W1 exit code",
                one["device"],
                one["t0"],
                one["words"][:3],
                one["code"],
                [it.get("message") for it in one["err"]][-1:],
            )
        expect(not one["signal"] or one["signal"][0] != "HUNG", "W14 ends", one["device"], one["words"], one["t0"])
    for kind in "sign-out", "revoked", "reinstated", "poster":
        for one in events[kind]:
            expect(one["t1"] < NEVER, "L4 orders come into force", kind, one["t0"])
    for one in events["log"]:
        expect(not one["panics"], "no panic", one)
    figures = f"{len(commands)} commands, {len(letters)} letters, " + ", ".join(
        f"{len(events[kind])} {kind}" for kind in ("sign-out", "revoked", "import", "fault", "loss")
    )
    return events, counts, found, figures


if __name__ == "__main__":
    events, counts, found, figures = check([json.loads(line) for line in open(sys.argv[1])])
    for rule in sorted(counts):
        if found[rule] or "--all" in sys.argv:
            print(f"{rule}: {len(found[rule])} of {counts[rule]}", *found[rule][:4], sep="\n    ")
    print(figures)
    sys.exit(2 if events["harness"] or not events["end"] else int(any(found.values())))
