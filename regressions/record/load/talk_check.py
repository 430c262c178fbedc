"""Checks a record of talk.py. Usage: talk_check.py RECORD [--all]. Exits 0 if it holds, 1 if broken, 2 for no verdict."""

import json
import re
import sys
from bisect import bisect_left
from collections import Counter, defaultdict

GROUPS, NEVER = ("talk", "news", "roll"), float("inf")


def root(line):
    return (line.get("revises") or {}).get("id") or line["id"]


def person(device):
    return device.partition(".")[0]


def order_tag(text):
    return (re.findall(r"o\d+", text or "") or [None])[-1]


class Check:
    def __init__(self, events):
        self.counts, self.alarms, self.notes = Counter(), defaultdict(list), Counter()
        self.of = defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.commands = sorted(self.of["command"], key=lambda one: one["t0"])
        self.ops = defaultdict(list)
        for one in self.commands:
            for line in (x.get("call", x) for x in one["out"] if x["type"] in ("roll_call", "board")):
                line.setdefault("text", None)
            self.ops[one.get("op") or one["words"][0]].append(one)
        self.wall = self.of["options"][0]["wall"]
        self.habit = {one["device"]: one["habit"] for one in self.of["device"]}
        self.members = sorted({person(name) for name in self.habit if re.match(r"p\d", name)})
        self.losses = self.of["loss"]
        self.learn()

    def rule(self, name, holds, *about):
        self.counts[name] += 1
        if not holds:
            self.alarms[name].append(" ".join(map(str, about)))

    def lost(self, saved, until=NEVER):
        """Whether a declared loss may have taken what was saved then."""
        return any(saved <= loss["t1"] + 10 and loss["stopped"] - 1 <= until for loss in self.losses)

    def learn(self):
        self.letters, self.saved, self.by_tag, self.final = {}, {}, {}, defaultdict(dict)
        self.cancelled, self.printed = set(), defaultdict(dict)
        for one in self.ops["say"] + self.ops["correct"] + self.ops["withdraw"] + self.ops["got-it"]:
            if one.get("tag"):
                self.by_tag[one["tag"]] = one
            if one["op"] == "say":
                self.letters[one["tag"]] = one
            for line in one["out"]:
                if line["type"] == "sent" and (one["op"] == "say" or line.get("kind")):
                    self.letters.setdefault(line["id"], one)
        for one in self.commands:
            for line in one["out"]:
                if line["type"] not in ("sent", "message"):
                    continue
                if line["state"] == "saved":
                    self.saved[line["id"]] = min(self.saved.get(line["id"], NEVER), line["at"])
                if line["state"] == "cancelled":
                    self.cancelled.add(line["id"])
                if (text := line.get("text") or line.get("former_text")) in self.by_tag:
                    self.letters.setdefault(line["id"], self.by_tag[text])
                if one.get("op") == "look" and one.get("last"):
                    self.final[one["device"]][line["id"]] = line
                if one["words"][0] == "fetch" or one.get("op") == "open":
                    self.printed[one["device"]].setdefault(line["id"], line["at"])
        self.family = defaultdict(list)
        for name, one in self.letters.items():
            if one["op"] in ("correct", "withdraw"):
                self.family[one["root"]].append(name)

    def readers(self, letter):
        names = self.members if letter["to"] in GROUPS else [letter["to"]]
        return [d for d in self.final if person(d) in names and person(d) != person(letter["device"])]

    def may_post(self, letter, saved):
        """True, False, or None if a change of posters overlaps it."""
        if letter["to"] != "news" or person(letter["device"]) == "p0":
            return True
        state = False
        for change in self.of["poster"]:
            if change["person"] == person(letter["device"]):
                if change["t1"] < letter["t0"]:
                    state = change["verb"] == "add"
                elif change["t0"] <= saved:
                    return None
        return state

    def delivery(self):
        for name, letter in self.letters.items():
            if letter["op"] == "got-it":
                for device, lines in self.final.items():
                    if person(device) == letter["to"]:
                        self.rule(
                            "RC3 a got-it is not shown", name not in lines and name not in self.printed[device], name
                        )
                continue
            saved, readers = self.saved.get(name), self.readers(letter)
            having = [device for device in readers if name in self.final[device]]
            allowed = self.may_post(letter, saved or NEVER)
            lost = saved is not None and self.lost(saved)
            withdrawn = any(self.letters[x]["op"] == "withdraw" for x in self.family[name])
            changed = lost and (self.family[name] and (withdrawn or not letter.get("data")) or letter["op"] != "say")
            if saved is not None and allowed and not changed and not (lost and letter["to"] == "news"):
                self.rule(
                    "B1 saved mail reaches every device",
                    having == readers,
                    name,
                    letter["device"],
                    "to",
                    letter["to"],
                    "saved",
                    saved,
                    "lacks",
                    set(readers) - set(having),
                )
            elif saved is not None and not having:
                self.notes[
                    f"saved and shown to nobody: {letter['to'] in GROUPS and letter['to']}, allowed {allowed}, lost {lost}"
                ] += 1
            if allowed is False:
                self.rule("PO1 only posters' posts show", not having, name, having)
            if not changed:
                self.rule(
                    "G2 all readers have it, or none",
                    len(having) in (0, len(readers)),
                    name,
                    letter["to"],
                    "lacks",
                    set(readers) - set(having),
                )
        for one in self.ops["withdraw"]:
            for line in one["out"]:
                if line["type"] == "cancelled" or line.get("state") == "cancelled":
                    shown = [
                        d
                        for d, lines in self.final.items()
                        if person(d) != person(one["device"])
                        and any(root(x) == one["root"] and x.get("text") for x in lines.values())
                    ]
                    self.rule("CW2 what a withdrawal cancels shows nowhere", not shown, one["root"], one["n"], shown)
        for device in self.final:
            rows = defaultdict(set)
            for one in self.commands:
                if one["device"] == device and (one["words"][0] == "fetch" or one.get("op") == "open"):
                    for line in one["out"]:
                        if line["type"] == "message":
                            rows[line["from"], line["id"]].add(line["row"])
                            letter = self.letters.get(line["id"])
                            if letter and line.get("data"):
                                self.rule(
                                    "F1 files arrive whole",
                                    line["data"] == self.letters.get(root(line), letter).get("data"),
                                    device,
                                    line["id"],
                                )
            for name, places in rows.items():
                self.rule("B3 a message has one row", len(places) == 1, device, name, places)
            for name, line in self.final[device].items():
                if line["state"] == "received" and line["from"] != person(device):
                    self.rule(
                        "W10 fetch prints all mail",
                        name in self.printed[device],
                        device,
                        name,
                        line.get("kind"),
                        line.get("file"),
                    )
        for one in self.ops["look"]:
            names = [(line["from"], line["id"]) for line in one["out"] if line["type"] == "message"]
            self.rule(
                "B3 history has each message once",
                len(names) == len(set(names)),
                one["device"],
                one["n"],
                [n for n, c in Counter(names).items() if c > 1],
            )

    def order(self):
        """A device's texts to one mailbox keep their order, by link or courier; all readers have one order."""
        for device, lines in self.final.items():
            last = {}
            for line in sorted(lines.values(), key=lambda line: line["row"]):
                letter = self.letters.get(line["id"])
                if line["state"] != "received" or line["from"] == person(device) or not letter or letter.get("data"):
                    continue
                if self.lost(letter["t0"]) or letter["to"] == "news":
                    continue
                key = letter["device"], letter["to"]
                if key in last:
                    self.rule(
                        "W7 a device's texts keep their order",
                        last[key]["t0"] <= letter["t1"],
                        device,
                        key,
                        line["id"],
                        letter["n"],
                        "after",
                        last[key]["n"],
                    )
                last[key] = letter
        if not self.losses:
            lists = {
                d: [
                    x["id"]
                    for x in sorted(lines.values(), key=lambda x: x["row"])
                    if x["state"] == "received" and x.get("group") == "talk" and x["from"] != person(d)
                ]
                for d, lines in self.final.items()
            }
            for a in lists:
                for b in (b for b in lists if a < b):
                    both = set(lists[a]) & set(lists[b])
                    self.rule(
                        "C6 one order", [x for x in lists[a] if x in both] == [x for x in lists[b] if x in both], a, b
                    )

    def revisions(self):
        gone, beaten = defaultdict(dict), defaultdict(dict)
        for one in self.ops["look"]:
            device, families = one["device"], defaultdict(list)
            lines = [line for line in one["out"] if line["type"] == "message" and not line.get("is_order")]
            for line in lines:
                if line["state"] not in ("cancelled", "failed"):
                    families[root(line)].append(line)
                letter = self.letters.get(line["id"])
                if line.get("text") not in (None, "", "last"):
                    self.rule(
                        "CW1 words are the author's",
                        letter and letter.get("tag") == line["text"] and person(letter["device"]) == line["from"],
                        device,
                        line,
                    )
                    self.rule(
                        "CW7 superseded words are empty",
                        not line.get("superseded") and not line.get("withdrawn"),
                        device,
                        line,
                    )
                    self.rule(
                        "CW2 a withdrawal is for good",
                        gone[device].get(root(line), NEVER) > one["t0"],
                        device,
                        one["n"],
                        line["id"],
                    )
                    if line["state"] == "received":
                        self.rule(
                            "CW5 replaced words never return",
                            beaten[device].get(line["id"], NEVER) > one["t0"],
                            device,
                            one["n"],
                            line["id"],
                        )
                if line.get("withdrawn"):
                    gone[device].setdefault(root(line), one["t1"])
                    asked = any(w["root"] == root(line) and w["t0"] < one["t1"] for w in self.ops["withdraw"])
                    self.rule("CW4 only a withdrawal withdraws", asked, device, line["id"])
                    self.rule(
                        "CW2 no words or file after a withdrawal",
                        not line.get("former_text") and not line.get("file"),
                        device,
                        line,
                    )
                if line.get("superseded"):
                    beaten[device].setdefault(line["id"], one["t1"])
                if (quote := line.get("reply_to")) and letter and letter.get("reply") and quote.get("row"):
                    self.rule(
                        "RE1 a reply quotes the right message",
                        quote["from"] == letter["reply"][0]
                        and quote["id"] in letter["reply"][1:] + self.family[letter["reply"][2] or letter["reply"][1]],
                        device,
                        line["id"],
                        quote,
                        letter["reply"],
                    )
                    quoted = [x for x in lines if x["row"] == quote["row"]]
                    if quoted and one.get("last"):
                        self.rule(
                            "RE2 a quote is the reader's copy",
                            quote["text"] == quoted[0]["text"],
                            device,
                            line["id"],
                            quote,
                            quoted[0]["text"],
                        )
                if (
                    one.get("last")
                    and letter
                    and letter.get("reply")
                    and line.get("text")
                    and line["state"] != "cancelled"
                ):
                    has = letter["reply"][1] in self.final[device]
                    self.rule(
                        "RE1 a reply finds its message",
                        quote and (quote.get("row") or not has),
                        device,
                        line["id"],
                        letter["reply"],
                        quote,
                    )
            for name, family in families.items():
                standing = [line["id"] for line in family if line.get("text")]
                self.rule("CW5 at most one version stands", len(standing) <= 1, device, one["n"], name, standing)
                if one.get("last"):
                    self.rule(
                        "CW5 some version stands",
                        standing or any(x.get("withdrawn") or x.get("kind") == "withdrawal" for x in family),
                        device,
                        name,
                    )
        for name, changes in list(self.family.items()):
            first = self.letters.get(name)
            if not first or not changes or first["to"] == "news":
                continue
            stands = {}
            for device, lines in self.final.items():
                mine = [
                    lines[x]
                    for x in [name, *changes]
                    if x in lines and lines[x]["state"] not in ("cancelled", "failed")
                ]
                is_own = person(device) == person(first["device"])
                if mine and not (is_own and device.endswith("restored")) or device in self.readers(first):
                    stands[device] = next((line["id"] for line in mine if line.get("text")), None)
            self.rule(
                "CW5 all devices agree on what stands",
                len(set(stands.values())) <= 1,
                name,
                first["device"],
                "to",
                first["to"],
                stands,
            )
            for change in changes:
                letter = self.letters[change]
                if change in self.saved:
                    if letter["op"] == "withdraw":
                        self.rule("CW2 a saved withdrawal stands", not any(stands.values()), name, change, stands)
                    else:
                        self.rule(
                            "CW1 a saved correction beats what its author had seen",
                            not (set(stands.values()) & set(letter["knows"])) or change in letter["knows"],
                            name,
                            change,
                            stands,
                        )

    def freshness(self):
        """A fetch that begins after a save has that mail."""
        for device, habit in self.habit.items():
            mail = sorted(
                (at, name)
                for name, at in self.saved.items()
                if (x := self.letters.get(name))
                and x["op"] != "got-it"
                and x["to"] != "news"
                and device in self.readers(x)
                and not self.lost(at)
            )
            wholes = [
                (one["t0"], one["t1"], "C28 a fetch has all that was saved before it", one)
                for one in self.ops["fetch"]
                if one["device"] == device and one["code"] == 0 and not one["signal"]
            ]
            for one in self.ops["open"]:
                for line in one["out"]:
                    if one["device"] == device and line.get("complete_to"):
                        wholes.append(
                            (
                                line["complete_to"] / 1000 - self.wall - 1,
                                one["t1"],
                                "CO7 mail is complete up to that date",
                                one,
                            )
                        )
            for began, ended, name, one in wholes:
                missing = [
                    (x, at)
                    for at, x in mail[: bisect_left(mail, (began,))]
                    if self.printed[device].get(x, NEVER) > ended + (3 if habit == "commuter" else 0)
                    and not (name[1] == "O" and self.letters[x].get("data"))
                ]
                self.rule(
                    name,
                    not missing,
                    device,
                    one["n"],
                    "from",
                    round(began, 1),
                    "to",
                    ended,
                    [(x, at, self.letters[x]["to"], self.printed[device].get(x)) for x, at in missing[:4]],
                )

        over = self.of["trips over"][0]["at"]
        for name, letter in self.letters.items():
            from_camp = self.habit[letter["device"]] == "camp"
            if (
                letter["op"] == "say"
                and name in self.saved
                and letter["to"] != "news"
                and not (self.losses and (self.family[name] or from_camp and letter["to"] == "talk"))
            ):
                for device in self.readers(letter):
                    if (self.habit[device] == "camp") != from_camp and self.habit[device] != "restored":
                        self.rule(
                            "CO5 trips alone bring all mail",
                            self.printed[device].get(name, NEVER) < over,
                            name,
                            letter["device"],
                            "to",
                            letter["to"],
                            device,
                            letter["t0"],
                            "saved",
                            self.saved[name],
                            letter.get("data"),
                        )

    def followers(self):
        """A save proves that a swarm is reachable. With no fault in the next 5 s, followers then have all earlier texts."""
        faults = [(one["t0"], one["t1"], one["what"]) for one in self.of["fault"]]
        self.waits, ending = [], self.of["ending"][0]["at"] - 16
        for device in (d for d, habit in self.habit.items() if habit == "follower"):
            for box in person(device), "talk":
                mail = sorted(
                    (at, name)
                    for name, at in self.saved.items()
                    if (x := self.letters.get(name))
                    and x["to"] == box
                    and x["op"] != "got-it"
                    and not x.get("data")
                    and device in self.readers(x)
                    and at <= x["t1"]
                )
                for at, name in mail:
                    calm = next(
                        (t for t, _ in mail if t >= at and not any(a < t + 5 and t < b for a, b, _ in faults)), None
                    )
                    shown = self.printed[device].get(name, NEVER)
                    for nap in self.of["link"]:
                        if calm is not None and nap["device"] == device and nap["t0"] < calm + 5 and calm < nap["t1"]:
                            calm = nap["t1"]
                    if (
                        calm is not None
                        and calm < ending
                        and not any(loss["since"] - 15 < at < loss["t1"] for loss in self.losses)
                    ):
                        before = [f for f in faults if f[1] <= calm][-1:]
                        self.waits.append(shown - calm)
                        self.rule(
                            "L1 a follower has mail 5 s after the swarm is reachable",
                            shown <= calm + 5,
                            device,
                            name,
                            "to",
                            box,
                            "saved",
                            at,
                            "reachable",
                            calm,
                            "late by",
                            round(shown - calm, 2),
                            "after",
                            before,
                        )

    def receipts(self):
        for one in self.of["receipts"]:
            for name in one["ids"]:
                held = one["held"].get(name, [])
                self.rule(
                    "RC1 delivered means that a device has it all",
                    {"text", "here"} & set(held),
                    one["device"],
                    name,
                    "to",
                    one["to"],
                    held,
                    one["at"],
                )
        for one in self.ops["look"]:
            for line in one["out"]:
                if line.get("receipt") == "acknowledged":
                    self.rule(
                        "RC3 acknowledged only after got-it",
                        any(g["root"] == root(line) and g["t0"] < one["t1"] for g in self.ops["got-it"]),
                        one["device"],
                        line["id"],
                    )
                if line.get("receipt"):
                    self.rule(
                        "RC1 posts have no receipt, and nothing expires",
                        not line.get("group") and line["receipt"] != "expired",
                        one["device"],
                        line["id"],
                    )
        began = self.of["last words"][0]["at"]
        for name, letter in self.letters.items():
            line = self.final[letter["device"]].get(name) if letter["device"] in self.final else None
            if (
                line
                and letter["to"] not in GROUPS
                and line["state"] == "saved"
                and letter["t0"] < began
                and letter["op"] == "say"
                and not line.get("superseded")
            ):
                self.rule(
                    "RC1 a receipt shows once the reader writes",
                    line.get("receipt"),
                    letter["device"],
                    name,
                    "to",
                    letter["to"],
                    letter["t0"],
                )
            if (
                letter["op"] == "got-it"
                and name in self.saved
                and letter["to"] not in GROUPS
                and (first := self.letters.get(letter["target"]))
            ):
                line = self.final.get(first["device"], {}).get(letter["target"])
                self.rule(
                    "RC3 a saved got-it shows",
                    line and line.get("receipt") == "acknowledged",
                    first["device"],
                    letter["target"],
                    line and line.get("receipt"),
                )

    def orders(self):
        versions, knows = defaultdict(dict), {one["tag"]: order_tag(one["knows"]) for one in self.ops["order"]}

        rows = {
            (d, x["row"]): x["id"][10:42]
            for d, lines in self.final.items()
            for x in lines.values()
            if x.get("is_order")
        }
        calls = {}
        for one in self.commands:
            for line in (x.get("call", x) for x in one["out"] if x["type"] in ("roll_call", "board")):
                line["on"] = one["device"]
                if (one["device"], line.get("row")) in rows:
                    calls[one["device"], line["number"]] = rows[one["device"], line["row"]]

        def call_of(line):
            """Its caller, and the name in its posts' IDs. Devices number and date it differently."""
            return line["from"], calls.get((line["on"], line["number"]))

        for one in self.ops["start"] + self.ops["order"]:
            for line in one["out"]:
                if line["type"] == "roll_call" and line["text"] == one["tag"]:
                    versions[call_of(line)][one["tag"]] = one

        def earlier(a, b):
            while b := knows.get(b):
                if a == b:
                    return True

        seen, last = defaultdict(set), defaultdict(dict)
        for one in self.ops["calls"]:
            for line in one["out"]:
                call = call_of(line)
                had = seen[one["device"], call]
                self.rule(
                    "VO2 no earlier order replaces a later",
                    not any(earlier(line["text"], x) for x in had),
                    one["device"],
                    one["n"],
                    line["text"],
                    had,
                )
                had.add(line["text"])
                if one.get("last"):
                    last[call][one["device"]] = line
        for call, orders in versions.items():
            views = last[call]
            lacking = [
                d for d in self.final if d not in views and not (d.endswith("restored") and person(d) == call[0])
            ]
            self.rule("VO1 every member has the call", not lacking, call, lacking)
            texts = {d: line["text"] for d, line in views.items()}
            self.rule("VO1 all agree on the order", len(set(texts.values())) <= 1, call, texts)
            self.rule(
                "VO1 the latest order stands",
                not any(earlier(text, x) for text in texts.values() for x in orders),
                call,
                texts,
            )
            shut = {d: (bool(line.get("closed")), bool(line.get("replaced_by"))) for d, line in views.items()}
            self.rule("VO3 all agree on whether it is over", len({any(x) for x in shut.values()}) <= 1, call, shut)
        for one in self.ops["calls"]:
            live = Counter(line["from"] for line in one["out"] if line.get("open"))
            if one.get("last") and max(live.values(), default=0) > 1:
                self.notes["several open calls of one caller"] += 1
        answers = defaultdict(list)
        for one in self.ops["answer"]:
            line = next(
                (x for x in one["out"] if x["type"] == "roll_call" and [x["from"], x["called_at"]] == one["call"]), None
            )
            if line and line.get("answer"):
                one["text"], one["of"] = line["text"], call_of(line)
                one["saved"] = line["at"] if line["answer"]["state"] == "saved" else NEVER
                answers[person(one["device"])].append(one)
        for one in self.ops["board"]:
            if not one["out"]:
                continue
            board, entries = one["out"][0], {x["address"]: x for x in one["out"][1:]}
            texts = {x["number"]: x.get("text") for x in board["versions"]}
            as_of, whole = (board.get("as_of") or 0) / 1000 - self.wall - 5, not board.get("incomplete")
            self.notes["incomplete boards"] += not whole
            self.rule(
                "H4 a board is incomplete only with cause",
                whole or self.losses or not one.get("last") or one["device"].endswith("restored"),
                one["n"],
            )
            whole = whole or one.get("last")  # Every lost answer has gone again by then.
            self.rule(
                "H4 counts match the entries",
                +Counter(board["counts"]) == Counter(x["state"] for x in entries.values()),
                one["n"],
            )
            if whole:
                self.rule(
                    "H4 every member is on the board",
                    set(entries) == set(self.members) - {one["call"][0]},
                    one["n"],
                    list(entries),
                )
            for who, entry in entries.items():
                given = [a for a in answers[who] if a["t0"] < one["t1"]]
                here = [a for a in given if a["of"] == call_of(board["call"])]
                about = (
                    one["device"],
                    one["n"],
                    one["call"],
                    "as of",
                    round(as_of, 1),
                    {k: v for k, v in entry.items() if k != "earlier"},
                )
                if entry["state"] == "safe":
                    self.rule("H4 safe only if said", any(a["verb"] == "safe" for a in given), *about)
                    said = [a["text"] for a in here if a["verb"] == "safe"]
                    self.rule(
                        "VO5 safe only for the current order",
                        board["call"]["text"] in said
                        or board["call"].get("closed")
                        or any(a["verb"] == "need-help" for a in given),
                        *about,
                        board["call"]["text"],
                        said,
                    )
                if entry["state"] == "needs_help":
                    self.rule("H4 help only if asked", any(a["verb"] == "need-help" for a in given), *about)
                if entry.get("version") and texts.get(entry["version"]):
                    got = min(
                        (
                            at
                            for d in self.habit
                            if person(d) == who
                            for at in [self.had_order(d, texts[entry["version"]])]
                        ),
                        default=NEVER,
                    )
                    self.rule(
                        "VO5 has only an order that exists",
                        got < NEVER or one["t1"] > self.of["ending"][0]["at"],
                        *about,
                    )
                sure = [
                    a for a in here if one.get("last") or a["saved"] < as_of and not self.lost(a["saved"], one["t1"])
                ]
                if sure and whole:
                    latest = sure[-1]
                    later = [
                        a
                        for a in given
                        if a is not latest and a["t1"] > latest["t0"] - (0 if a["device"] == latest["device"] else 1)
                    ]
                    blind = [a for a in given if a["verb"] == "need-help" and a["device"] != latest["device"]]
                    if latest["verb"] == "need-help" and not any(a["verb"] == "safe" for a in later):
                        self.rule(
                            "H3 a saved call for help is on the board",
                            entry["state"] == "needs_help",
                            *about,
                            latest["n"],
                        )
                    if latest["verb"] == "safe" and not later and not blind:
                        state = "safe" if latest["text"] == board["call"]["text"] else None
                        self.rule(
                            "VO5 a saved safe is on the board",
                            entry["state"] == state if state else entry["state"] in ("silent", "has_it"),
                            *about,
                            latest["n"],
                        )
                    if not blind and not later:
                        self.rule(
                            "H2 the last note is on the board",
                            entry.get("note") == latest["note"],
                            *about,
                            latest["n"],
                            latest["note"],
                        )
                if (
                    one.get("last")
                    and whole
                    and given
                    and given[-1]["verb"] == "safe"
                    and len({a["device"] for a in given}) == 1
                ):
                    self.rule("H3 safe ends all calls for help", entry["state"] != "needs_help", *about, given[-1]["n"])
                if (
                    one.get("last")
                    and whole
                    and not board["call"].get("closed")
                    and not board["call"].get("replaced_by")
                ):
                    self.rule("H4 nobody with the order stays silent", entry["state"] != "silent", *about)

    def had_order(self, device, text):
        if not hasattr(self, "orders_had"):
            self.orders_had = {}
            for one in self.commands:
                for line in one["out"]:
                    for words in (
                        (line.get("text"), line.get("former_text")) if line["type"] in ("roll_call", "message") else ()
                    ):
                        self.orders_had.setdefault((one["device"], order_tag(words)), line["at"])
                    if line.get("is_order") and not line.get("text"):
                        self.orders_had[one["device"], None] = 0
        return self.orders_had.get((device, text), self.orders_had.get((device, None), NEVER))

    def rest(self):
        for one in self.commands:
            said = [
                line.get("message") or line.get("raw") for line in one["err"] if line["type"] in ("error", "not json")
            ]
            about = one["device"], one["n"], one["t0"], one["words"][:3], one["code"], said
            self.rule("W14 no command hangs", not (one["signal"] and one["signal"][0] == "HUNG"), *about)
            if not one["signal"]:
                excused = one.get("damaged") or any("later order" in str(x) or "no longer" in str(x) for x in said)
                self.rule(
                    "W1 no command fails without cause",
                    one["code"] in (0, 2, 3, 4, 5, 7) or one["code"] == 1 and excused,
                    *about,
                )
                if one["code"] in (1, 2):
                    self.notes[f"exit {one['code']} of {one.get('op')}: {re.sub(r'[0-9]+', 'N', str(said))[:130]}"] += 1
            if "--wait" in one["words"] and one["code"] == 0 and not one["signal"]:
                for line in one["out"]:
                    if line["type"] == "sent":
                        self.rule("W5 exit 0 means saved", line["state"] in ("saved", "cancelled"), *about)
            for line in one["err"]:
                if line["type"] in ("loss", "expired", "dropped", "failed", "unopened"):
                    self.rule(
                        "RS2 no false warning of a loss",
                        (self.losses or one["device"] == "driver.a" and line.get("group")) and line["type"] == "loss",
                        *about,
                        line,
                    )
            for line in one["out"]:
                if line["type"] in ("message", "sent"):
                    self.rule(
                        "M4 nothing goes again without a loss",
                        self.losses or not line.get("sending_again"),
                        *about,
                        line["id"],
                    )
                    self.rule("E6 no sender is doubted", not line.get("doubt"), *about, line["id"], line.get("doubt"))
            if one.get("op") == "outbox" and (one.get("last") or one.get("after_trips") and not self.losses):
                left = [
                    x for x in one["out"] if x.get("group") != "news" and (one.get("last") or x["type"] == "message")
                ]
                self.rule(
                    "CO12 trips empty the outbox" if one.get("after_trips") else "W15 the outbox empties",
                    not left,
                    *about,
                    left[:2],
                )
            if one.get("op") == "open" and one["code"] == 1:
                self.rule("CO6 only a damaged file is called so", one["damaged"], *about)
        for one in self.of["no_quorum"]:
            for letter in self.ops["say"] + self.ops["correct"]:
                if one["t0"] < letter["t0"] and letter["t1"] < one["t1"]:
                    self.rule(
                        "B4 nothing is saved below three",
                        not any(x.get("state") == "saved" for x in letter["out"]),
                        letter["n"],
                    )
        for one in self.of["moved"]:
            self.rule("RS2 resume ends a move", one["codes"][-1] == 0, one)
            early = [
                x["n"]
                for x in self.ops["say"]
                if one["started"] < x["t0"]
                and x["t1"] < one["asked"]
                and any(y.get("state") == "saved" for y in x["out"])
            ]
            self.rule("RS1 copies serve nothing unasked", not early and one["verdict"] != ["healthy"], one, early)
        for one in self.of["exit"]:
            self.rule("O24 no node ends by itself", one["asked"] or "Input/output" in one.get("said", ""), one)
        for one in self.of["log"]:
            self.rule("O24 no panic", not one["panics"], one)
        for one in self.of["round"]:
            self.rule("C16 the network settles", one["swarms"], one)
        for one in self.of["harness"]:
            self.rule("the harness ran", False, one["error"][-400:])

    def run(self):
        for part in (
            self.delivery,
            self.order,
            self.revisions,
            self.freshness,
            self.followers,
            self.receipts,
            self.orders,
            self.rest,
        ):
            part()
        return self


def read(path):
    return [json.loads(line) for line in open(path)]


if __name__ == "__main__":
    events = read(sys.argv[1])
    if events[-1]["kind"] != "end":
        sys.exit(print("no verdict: the run did not end") or 2)
    check = Check(events).run()
    for name, alarms in check.alarms.items():
        print(f"BROKEN {name}: {len(alarms)} of {check.counts[name]}")
        for alarm in alarms[: 12 if "--all" in sys.argv else 3]:
            print("     ", alarm[:650])
    for note, count in check.notes.items():
        print("note:", count, note)
    if "--all" in sys.argv:
        print(dict(check.counts))
    print(
        f"{len(check.commands)} commands, {len(check.saved)} saved, {sum(check.counts.values())} checks of {len(check.counts)} rules,",
        f"followers' longest wait {max(check.waits, default=0):.2f} s; faults",
        dict(Counter(one["what"].split()[0] for one in check.of["fault"])),
    )
    sys.exit(bool(check.alarms))
