"""Checks a record of load.py against the promises. Exits 0 if it holds, 1 if not, 2 if the run gave no verdict.

python3 check.py FOLDER/record.jsonl [--all]
"""

import json
import re
import sys
from collections import Counter, defaultdict
from functools import cached_property

NEVER = float("inf")
SLACK = 1.5  # For a line that another process printed, and this script read a little later.
ID_TAKEN = "another of your devices has sent a different message under that ID"
CODES = {
    "send": {0, 2, 3, 4},
    "fetch": {0, 5},
    "sync": {0, 3, 4, 5},
    "drop": {0, 5},
    "cancel": {0, 2},
    "save": {0, 1, 2, 5},
    "group": {0, 2, 3, 4},
    "history": {0, 2},
    "delete": {0, 2},
}


def latest_state(line):
    """A saved message stays `saved`, and its resend has a state of its own."""
    return line.get("resend") or line.get("state")


class Message:
    """All that was sent under one ID, by one person to one mailbox."""

    def __init__(self, sender, to, id, retention):
        self.sender, self.to, self.id, self.retention = sender, to, id, retention
        self.sends, self.saved, self.first_saved = [], NEVER, None
        self.may_be_forgotten = retention < NEVER

    written = cached_property(lambda self: min(send["t0"] for send in self.sends))
    large = cached_property(lambda self: any(send["letter"]["bytes"] > 7700 for send in self.sends))

    # A second text may have been stored after the first expired, and is then shown too.
    is_ambiguous = cached_property(
        lambda self: self.may_be_forgotten and len({send["letter"]["tag"] for send in self.sends}) > 1
    )

    def __repr__(self):
        return f"{self.sender}>{self.to}:{self.id}"


def is_text_before_urgent_mail(send, messages):
    """Such a text leaves as urgent mail does, so that the urgent mail does not overtake it."""
    return not send["letter"]["data"] and any(
        later["letter"]["urgent"]
        and later["device"] == send["device"]
        and later["out"]
        and later["out"][0]["row"] > send["out"][0]["row"]
        for message in messages
        for later in message.sends
    )


class Check:
    def __init__(self, events, judge=True):
        self.found, self.counts, self.events = [], Counter(), defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.options = self.events["options"][0]
        self.retention = self.options["retention"] or NEVER
        self.devices = {event["device"]: event for event in self.events["device"]}
        self.names = {event["address"]: event["person"] for event in self.events["device"]}
        self.commands = sorted(self.events["command"], key=lambda command: command["t0"])
        self.by_device = defaultdict(list)
        for command in self.commands:
            self.by_device[command["device"]].append(command)
        self.groups = {event["group"]: set(event["members"]) for event in self.events["group"]}
        self.gather_sends()
        self.gather_sightings()
        self.gather_losses()
        for name in dir(self) if judge else ():
            if name.startswith("rule_"):
                getattr(self, name)()

    def expect(self, held, rule, detail):
        self.counts[rule] += 1
        if not held:
            self.found.append((rule, detail() if callable(detail) else detail))

    def was_frozen(self, command):
        return any(
            link["what"] == "frozen"
            and link["device"] == command["device"]
            and link["t0"] < command["t1"]
            and command["t0"] < link["t1"]
            for link in self.events["link"]
        )

    def told_of_taken(self, command):
        said = command["err"][-1].get("message", "") if command["err"] else ""
        return any(
            c["device"] == command["device"] and said.endswith(f"under the ID of #{line['row']}")
            for c, line in self.failures
        )

    def list_was_refused(self, command):
        """A drop waits for the worker's list, which a swarm refuses only in a fault."""
        return any("list" in line.get("message", "") for line in command["err"][-1:]) and any(
            round["t0"] < command["t1"] and command["t0"] < round["t1"] for round in self.events["round"]
        )

    def person(self, device):
        return self.devices[device]["person"]

    def may_know_of(self, device, send):
        """Copies tell a device of what its owner's others have had saved."""
        return send["device"] == device or (
            self.person(send["device"]) == self.person(device)
            and any(
                (line["state"], line["tag"]) == ("saved", send["letter"]["tag"])
                for _, line in self.states.get((send["device"], self.by_tag.get(send["letter"]["tag"])), ())
            )
        )

    def gather_sends(self):
        self.messages, self.by_tag, self.states = {}, {}, defaultdict(list)
        self.outgoing = {}
        self.failures = [(c, line) for c in self.commands for line in c["out"] if line.get("state") == "failed"]
        saved = {
            (c["device"], line.get("tag")) for c in self.commands for line in c["out"] if line.get("state") == "saved"
        }
        # These count as never sent, so nobody may be shown them. `rule_taken` judges each failure.
        turned_down = {(command["device"], line["tag"]) for command, line in self.failures} - saved
        for command in self.commands:
            if (
                command["words"][0] == "send"
                and command["code"] != 2
                and (command["device"], command["letter"]["tag"]) not in turned_down
            ):
                letter, sent = command["letter"], (command["out"] or [{}])[0]
                key = (self.person(command["device"]), letter["to"], letter["label"] or letter["tag"])
                message = self.messages.setdefault(key, Message(*key, self.retention))
                message.sends.append(command)
                self.by_tag[letter["tag"]] = message
                if "row" in sent:
                    self.outgoing[command["device"], sent["row"]] = self.messages[key[:2] + (sent["id"],)] = message
        for command in self.commands:
            for line in command["out"]:
                if line.get("state") not in (None, "received") and "row" in line and "from" in line:
                    message = self.outgoing.get((command["device"], line["row"])) or self.by_tag.get(line["tag"])
                    if message:
                        self.messages[message.sender, message.to, line["id"]] = message
                        self.states[command["device"], message].append((command, line))
                        if line["state"] == "saved" and line["at"] < message.saved:
                            message.saved, message.first_saved = line["at"], line["text"]
        self.all = list(dict.fromkeys(self.messages.values()))
        self.by_mailbox = defaultdict(list)
        for message in self.all:
            self.by_mailbox[message.to].append(message)

    def gather_sightings(self):
        """`seen[device][message]` lists each command and line that showed it."""
        self.seen = defaultdict(lambda: defaultdict(list))
        received = [(c, line) for c in self.commands for line in c["out"] if line.get("state") == "received"]
        for command, line in sorted(received, key=lambda pair: pair[1]["tag"] == ""):
            device = command["device"]
            key = (self.names.get(line["from"]), line.get("group") or self.person(device), line["id"])
            message = self.messages.get(key)
            if (
                not message
                and (tagged := self.by_tag.get(line["tag"]))
                and (tagged.sender, tagged.to) == key[:2]
                and not tagged.sends[0]["letter"]["label"]
            ):
                message = self.messages[key] = tagged
            self.expect(message or line["tag"] == "", "B1 invented", f"{device} was shown {key}, which nobody sent")
            if message:
                self.seen[device][message].append((command, line))
        self.printed = {
            device: {
                message: min((line["at"] for c, line in sights if c["words"][0] in ("fetch", "save")), default=NEVER)
                for message, sights in seen.items()
            }
            for device, seen in self.seen.items()
        }
        self.deleted = defaultdict(set)
        self.drops = defaultdict(list)
        for command in self.commands:
            if command["words"][0] == "delete":
                self.deleted[command["device"]].add(int(command["words"][1]))
            if command["words"][0] == "drop":
                self.drops[self.person(command["device"])].append(command)

    def gather_losses(self):
        """`at_risk` is what a loss may have taken. One that a device made after those losses has seen did survive."""
        self.at_risk, self.survivors, self.saved_again = {}, {}, {}
        for message in self.all:
            for loss in self.events["loss"]:
                is_old = message.saved < loss["since"] - 1 and message not in self.at_risk
                if message.written < loss["stopped"] and not is_old:
                    self.at_risk[message], message.may_be_forgotten = loss, True
        for (_, message), states in self.states.items():
            if loss := self.at_risk.get(message):
                later = [(c, line) for c, line in states if c["t0"] > loss["stopped"] + 1]
                owed = [c["t0"] for c, line in later if c["words"][0] == "send" or line["state"] != "saved"]
                times = [line["at"] for c, line in later if line["state"] == "saved" and c["t0"] >= min(owed + [NEVER])]
                self.saved_again[message] = min([*times, self.saved_again.get(message, NEVER)])
        for device, seen in self.seen.items():
            for message in seen:
                if message in self.at_risk and self.devices[device]["habit"] == "restored":
                    self.survivors[message] = device

    def may_be_stored_again(self, message):
        """A loss may have taken it while its sender still owed it, or before it was sent again."""
        stops = [loss["stopped"] for loss in self.events["loss"] if message.written < loss["stopped"]]
        return message in self.at_risk and (len(message.sends) > 1 or message.saved > min(stops))

    def may_have_moved(self, device, message):
        """Whether the device first saw it after a loss that may have taken it. Most resends leave no line in the record."""
        return message in self.at_risk and any(message.written < stop for stop in self.losses_before(device, message))

    def losses_before(self, device, message):
        """The time of each loss before the device first saw it."""
        seen_at = min(line["at"] for _, line in self.seen[device][message])
        return tuple(loss["stopped"] for loss in self.events["loss"] if loss["stopped"] < seen_at)

    @cached_property
    def taken_after(self):
        """The losses before a device took a message, where the record proves that none came between that and its showing.

        A `sync` takes mail and shows none. But no row is older than its device, or than the mail in the rows before it.
        """
        proven = {}
        for device, seen in self.seen.items():
            earliest = self.devices[device]["at"]
            for message, _ in sorted(seen.items(), key=lambda pair: pair[1][0][1]["row"]):
                earliest, losses = max(earliest, message.written), self.losses_before(device, message)
                if all(stop < earliest for stop in losses):
                    proven[device, message] = losses
        return proven

    def comparable(self, device, other, messages):
        """The lists whose order two devices must share: what cannot have moved, and what both took between two losses."""
        unmoved, between = [], defaultdict(list)
        for message in messages:
            if not self.may_have_moved(device, message) and not self.may_have_moved(other, message):
                unmoved.append(message)
            losses = self.taken_after.get((device, message))
            if losses and losses == self.taken_after.get((other, message)):
                between[losses].append(message)
        return [unmoved, *between.values()]

    def may_leave_after(self, message, repeat, time):
        """A repeated `send` may stay in the outbox until its device says that it is saved."""
        return time < repeat["t1"] or not any(
            latest_state(line) == "saved" and (command is repeat or repeat["t1"] < command["t0"]) and line["at"] <= time
            for command, line in self.states.get((repeat["device"], message), ())
        )

    def is_excused(self, message, t0):
        """Whether a read that begins at t0 may lack it."""
        if message not in self.at_risk or self.saved_again.get(message, NEVER) < t0:
            return False
        return message not in self.survivors or t0 < self.events["flushed"][0]["at"]

    def membership(self, group, person, t0, t1):
        """True if a member throughout, False if never, and None if that changed."""
        member = person in self.groups[group]
        for change in self.events["member"]:
            if (change["group"], change["person"]) == (group, person):
                if change["t1"] < t0:
                    member = change["verb"] == "add"
                elif change["t0"] <= t1:
                    return None
        return member

    def may_be_dropped(self, device, message, by):
        """Whether another device may have dropped it by then."""
        return message.to == self.person(device) and any(
            drop["device"] != device and drop["t0"] < by and drop["t1"] > message.written
            for drop in self.drops[message.to]
        )

    def owed(self, device, t0, t1, settled=()):
        """What a read from t0 to t1 must have brought."""
        person = self.person(device)
        for mailbox in [person, *(group for group in self.groups if self.membership(group, person, t0, t1))]:
            for message in self.by_mailbox[mailbox]:
                if self.is_excused(message, t0):
                    continue
                if message.saved < t0 and message not in settled and t1 < message.written + self.retention:
                    if mailbox == person or not any(send["device"] == device for send in message.sends):
                        yield message

    def rule_reads(self):
        for device, commands in self.by_device.items():
            printed, settled = self.printed.get(device, {}), set()
            printers = [command for command in commands if command["words"][0] in ("fetch", "save")]
            for command in printers:
                if (
                    command["words"][0] == "fetch"
                    and "--follow" not in command["words"]
                    and command["code"] == 0
                    and not command["signal"]
                ):
                    t0, t1 = command["t0"], command["t1"]
                    is_alone = not any(
                        other is not command and other["t0"] < t1 and t0 < other["t1"] for other in printers
                    )
                    for message in self.owed(device, t0, t1, settled):
                        held = printed.get(message, NEVER) <= t1 + (0 if is_alone else SLACK) or self.may_be_dropped(
                            device, message, t1
                        )
                        is_late = message.saved < t0 - 5
                        settled |= {message} if held or is_late else set()
                        rule = (
                            "B1 C2 G1 G5 lost"
                            if is_late and message not in self.seen[device]
                            else "B2 C8 visible in 5 s"
                            if is_late or held
                            else "C28 fetch after send"
                        )
                        self.expect(
                            held,
                            rule,
                            lambda: (
                                f"{device} fetch #{command['n']} {t0}..{t1} lacks {message}, saved at {message.saved}, printed at {printed.get(message)}"
                            ),
                        )

    def rule_content(self):
        for device, seen in self.seen.items():
            for message, sights in seen.items():
                letters = [send["letter"] for send in message.sends]
                for command, line in sights:
                    is_whole = line["type"] == "message" and (line.get("file") or {"state": "here"})["state"] == "here"
                    if is_whole:
                        fits = [letter for letter in letters if letter["text"] == line["text"]]
                        self.expect(fits, "W12 text", f"{device} #{command['n']}: {message} has another text")
                        if fits and command["words"][0] == "fetch":
                            self.expect(
                                any(letter["data"] == line.get("data") for letter in fits)
                                or line["row"] in self.deleted[device],
                                "F1 F7 file",
                                f"{device} #{command['n']}: {message} has {line.get('data')}",
                            )
                            self.expect(
                                any(letter["urgent"] == line.get("urgent", False) for letter in fits),
                                "W8 urgent mark",
                                f"{device}: {message}",
                            )
                        later = [send for send in message.sends if send["letter"]["text"] == line["text"]]
                        if later and min(send["t0"] for send in later) > message.saved and not message.is_ambiguous:
                            self.expect(False, "C11 first text stands", f"{device} shows a later text of {message}")
                    if (line.get("file") or {}).get("state") == "lost":
                        is_out = message.to in self.groups and not self.membership(
                            message.to, self.person(device), message.written, line["at"]
                        )
                        is_gone = (
                            is_out
                            or self.is_excused(message, NEVER)
                            or self.may_be_stored_again(message)
                            or self.may_be_dropped(device, message, line["at"])
                            or line["at"] > message.written + self.retention
                        )
                        self.expect(
                            is_gone,
                            "F1 F10 file arrives",
                            f"{device} #{command['n']} lost the file of {message}: {line['file']}",
                        )
                    self.expect(
                        line["at"] > message.written, "B1 invented", f"{device} saw {message} before it was written"
                    )
                texts = {line["text"] for _, line in sights if line["type"] == "message" and not line.get("file")}
                self.expect(
                    len(texts) <= 1 or message.is_ambiguous,
                    "C11 first text stands",
                    f"{device} shows two texts of {message}",
                )
            rows = {line["row"]: message for message, sights in seen.items() for _, line in sights}
            for command in self.by_device[device]:
                for line in command["out"]:
                    if line["type"] == "file" and line["row"] in rows and line["row"] not in self.deleted[device]:
                        sent = {send["letter"]["data"] for send in rows[line["row"]].sends}
                        self.expect(
                            line["data"] in sent, "F1 F7 file", f"{device} saved other bytes for {rows[line['row']]}"
                        )

    def rule_taken(self):
        """A message fails only if another device's other message has its ID, and one ID has one saved text."""
        shown, saved = defaultdict(set), defaultdict(set)
        for seen in self.seen.values():
            for message, sights in seen.items():
                shown[message] |= {line["tag"] for _, line in sights} - {""}
        for (_, message), states in self.states.items():
            saved[message] |= {line["tag"] for _, line in states if line["state"] == "saved"} - {""}
        for message in self.all:
            tags = shown[message] | saved[message]
            self.expect(
                len(tags) <= 1 or message.is_ambiguous,
                "C11 one text is saved and shown",
                f"{message}: {saved[message]} saved, {shown[message]} shown",
            )
        letters = {c["letter"]["tag"]: c["letter"] for c in self.commands if c["words"][0] == "send"}
        for command, line in self.failures:
            device, letter = command["device"], letters.get(line["tag"], {})
            message = self.messages.get((self.person(device), letter.get("to"), line["id"]))
            stored = shown[message] | saved[message]
            is_taken = message and any(
                send["device"] != device and send["t0"] < line["at"] and send["letter"]["tag"] in stored - {line["tag"]}
                for send in message.sends
            )
            self.expect(
                line.get("reason") == ID_TAKEN and is_taken and (line["tag"] not in stored or message.is_ambiguous),
                "C11 W6 only a taken ID fails",
                f"{device} #{command['n']} called {line['tag']} failed ({line.get('reason')}); {message} is {stored}",
            )

    def rule_failure_is_told(self):
        """A device on which a queued message failed says so, unless one of its commands was killed."""
        told = {(c["device"], line["row"]) for c, line in self.failures if c["words"][0] == "send"}
        for device in sorted({c["device"] for c, line in self.failures if (c["device"], line["row"]) not in told}):
            commands = self.by_device[device]
            said = any("the ID of #" in str(line) for command in commands for line in command["err"])
            self.expect(
                said or any(c["code"] == -9 for c in commands),
                "W15 a failure is told",
                f"{device} never said that a queued message failed",
            )

    def rule_once(self):
        for device, seen in self.seen.items():
            owners = defaultdict(set)
            for message, sights in seen.items():
                prints = sorted(
                    ((c, line) for c, line in sights if c["words"][0] == "fetch" and line["type"] == "message"),
                    key=lambda p: p[1]["at"],
                )
                # Once a swarm has forgotten an ID, other words under it are shown too.
                times = Counter(message.is_ambiguous and line["tag"] for c, line in prints if c["code"] != -9)
                excused = max(times.values(), default=0) <= 1
                self.expect(
                    excused,
                    "B3 C10 W10 once",
                    lambda: (
                        f"{device} printed {message} in {[(c['n'], c['code'], c['signal'], one['row'], one['at']) for c, one in prints]}"
                    ),
                )
                rows = {line["row"] for _, line in sights}
                self.expect(len(rows) == 1 or message.is_ambiguous, "W11 row", f"{device} has {message} in rows {rows}")
                for row in rows:
                    owners[row].add(message)
                if message.to in self.groups:
                    own = [line for c, line in self.states[device, message] if c["words"][0] == "send"]
                    first = min(line["at"] for _, line in sights)
                    self.expect(
                        not own or min(send["t0"] for send in message.sends if send["device"] != device) < first
                        if any(send["device"] != device for send in message.sends)
                        else not own,
                        "B3 C10 W10 once",
                        f"{device} was shown its own {message}",
                    )
            for row, messages in owners.items():
                self.expect(len(messages) == 1, "W11 row", f"{device} row {row} is {messages}")

    def orders(self):
        for device, seen in self.seen.items():
            boxes = defaultdict(list)
            for message, sights in seen.items():
                # A file that is sent again after a drop is stored again, in another place.
                is_renewed = message.large and any(
                    message.written < drop["t1"] and self.may_leave_after(message, send, drop["t0"])
                    for drop in self.drops[message.to]
                    for send in message.sends[1:]
                )
                if not message.is_ambiguous and not self.may_be_stored_again(message) and not is_renewed:
                    boxes[message.to].append((sights[0][1]["row"], message))
            for mailbox, rows in boxes.items():
                yield device, mailbox, [message for _, message in sorted(rows, key=lambda pair: pair[0])]

    def rule_order(self):
        places = defaultdict(dict)
        for device, mailbox, order in self.orders():
            # After expiry a resend is stored again, in another place.
            order = [
                m
                for m in order
                if max(send["t1"] for send in m.sends) < m.written + self.retention
                and (self.retention == NEVER or len(m.sends) == 1)
            ]
            # A device sends lost mail again by itself. That takes a new place, but keeps its sender's order.
            latest = None
            for message in order:
                self.expect(
                    not latest or message.saved >= latest.written or self.may_have_moved(device, message),
                    "C6 saved before written comes first",
                    lambda: (
                        f"{device}: {message} saved at {message.saved} comes after {latest} written at {latest.written}"
                    ),
                )
                latest = message if not latest or message.written > latest.written else latest
            for other, place in places[mailbox].items():
                lists = self.comparable(device, other, [message for message in order if message in place])
                wrong = [(a, b) for one in lists for a, b in zip(one, one[1:], strict=False) if place[a] > place[b]]
                self.expect(not wrong, "C6 C29 one order", f"{device} and {other} differ in {mailbox}: {wrong[:2]}")
            places[mailbox][device] = {message: index for index, message in enumerate(order)}
            newest = defaultdict(list)
            for message in order:
                (send, *again) = message.sends
                if (
                    not again
                    and send["out"]
                    and all(line["state"] != "cancelled" for _, line in self.states[send["device"], message])
                ):
                    row = send["out"][0]["row"]
                    for other_row, other in newest[send["device"]][-30:]:
                        may_pass = message.large and (
                            not other.large
                            or self.options["quota"]
                            and not other.sends[0]["letter"]["data"]
                            or other.sends[0]["letter"]["urgent"]
                            or send["letter"]["data"]
                            and other_row > row
                            and is_text_before_urgent_mail(other.sends[0], order)
                            or min(m.sends[0]["letter"]["bytes"] for m in (message, other)) < 16000
                        )
                        self.expect(
                            other_row < row or may_pass,
                            "W7 order written",
                            f"{device}: {other} (row {other_row}) is before {message} (row {row}) from {send['device']}",
                        )
                    newest[send["device"]].append((row, message))
        for device, seen in self.seen.items():
            last = {}
            for message, at in sorted(
                self.printed.get(device, {}).items(), key=lambda pair: (pair[1], seen[pair[0]][0][1]["row"])
            ):
                if at < NEVER and not message.large:
                    before = last.get(message.to)
                    is_wrong = before and before[0] > seen[message][0][1]["row"] and at > before[1] + 0.2
                    self.expect(
                        not is_wrong,
                        "B2 C7 printed in order",
                        lambda: f"{device} printed {message} at {at}, after row {before}",
                    )
                    last[message.to] = max(before or (0, 0), (seen[message][0][1]["row"], at))
            files = {}
            fetched = [
                (line["at"], line["row"], m)
                for m, sights in seen.items()
                for c, line in sights
                if c["words"][0] == "fetch" and not m.is_ambiguous
            ]
            for at, row, message in sorted(fetched, key=lambda sight: sight[:2]):
                if message.large:
                    files[message.to] = max(files.get(message.to, (0, 0)), (row, at))
                elif at == self.printed.get(device, {})[message]:
                    before = files.get(message.to, (0, 0))
                    self.expect(
                        before[0] < row or at < before[1] + 0.2,
                        "C6 L10 no file is printed before earlier text",
                        lambda: f"{device} printed {message} at {at}, after the file of row {before}",
                    )

    def rule_honest(self):
        shown = {
            message: min(line["at"] for _, line in sights)
            for seen in self.seen.values()
            for message, sights in seen.items()
        }
        for seen in self.seen.values():
            for message, sights in seen.items():
                shown[message] = min(shown[message], *(line["at"] for _, line in sights))
        for (device, message), states in list(self.states.items()):
            alone = all(send["device"] == device for send in message.sends)
            for command, line in states:
                certain = line["state"] == "refused" or line["state"] == "cancelled" and not line.get("reason")
                if certain and alone:
                    self.expect(
                        shown.get(message, NEVER) > command["t0"] and message.saved > command["t0"],
                        "C13 refused is not stored",
                        f"{device} #{command['n']} called {message} {line['state']}, shown at {shown.get(message)}",
                    )
                    earlier = [one for c, one in states if c["t1"] < command["t0"] and one["state"] == "unknown"]
                    self.expect(
                        not earlier,
                        "A1 unknown stays unknown",
                        f"{device} #{command['n']} {message} is {line['state']} after unknown",
                    )
                if (
                    line["state"] == "cancelled"
                    and certain
                    and alone
                    and all(send["t1"] < command["t1"] for send in message.sends)
                ):
                    self.expect(
                        message not in shown,
                        "W9 cancelled never arrives",
                        f"{message} was cancelled by #{command['n']} and shown",
                    )
        for window in self.events["no_quorum"]:
            for command in self.commands:
                if window["t0"] < command["t0"] and command["t1"] < window["t1"]:
                    if command["words"][0] == "send" and command["out"]:
                        sent, message = command["out"][0], self.by_tag.get(command["letter"]["tag"])
                        is_older = message and message.written < window["t0"]
                        self.expect(
                            latest_state(sent) != "saved" and (sent["state"] != "saved" or is_older),
                            "B4 C12 no quorum",
                            f"#{command['n']} was saved with two members",
                        )
                    if (
                        command["words"][0] in ("fetch", "drop")
                        and not command["signal"]
                        and command["t0"] > window["t0"] + 2
                    ):
                        self.expect(
                            command["code"] == 5,
                            "C8 no quorum, no end",
                            f"#{command['n']} {command['words']} exited {command['code']}",
                        )

    def rule_commands(self):
        first_letter = {}
        for command in self.commands:
            verb, code, words, took = (
                command["words"][0],
                command["code"],
                command["words"],
                command["t1"] - command["t0"],
            )

            def said():
                return f"{command['device']} #{command['n']} {' '.join(words)[:60]} at {command['t0']} exited {code} in {took:.1f} s: {[one.get('message') or one.get('raw') for one in command['err']][-1:]}"

            interrupted = command["signal"]
            self.expect(not interrupted or interrupted[0] != "HUNG", "W14 ends", said)
            self.expect(
                interrupted
                or code in CODES.get(verb, {0})
                and "--follow" not in words
                or code == 3
                and verb == "drop"
                and (self.events["loss"] or self.list_was_refused(command))
                or code == 1
                and (self.was_frozen(command) or verb == "sync" and self.told_of_taken(command)),
                "W1 exit code",
                said,
            )
            was_removed = any(change["person"] == self.person(command["device"]) for change in self.events["member"])
            may_fail = (
                verb in ("history", "group")
                and code == 2
                or verb == "sync"
                and code in (3, 4)
                and (self.options["quota"] or was_removed)
                or verb == "sync"
                and code == 1
                and self.told_of_taken(command)
            )
            self.expect(not command.get("last") or code == 0 or may_fail, "C14 L4 works at the end", said)
            for line in command["out"] + command["err"]:
                self.expect(line.get("v") == 1 or line.get("cut") and interrupted, "W2 json", said)
            if verb == "send" and not interrupted:
                state, limit = (
                    latest_state((command["out"] or [{}])[0]),
                    float(words[words.index("--timeout") + 1]) if "--timeout" in words else 4,
                )
                wanted = {"saved": 0, "refused": 3}.get(state, 4) if "--wait" in words else 0
                wanted = 2 if state == "failed" else wanted
                if state != "cancelled":
                    self.expect(code == wanted or code == 2 and not state, "W4 W5 exit code fits state", said)
                self.expect(took < limit + 4 or self.was_frozen(command), "W4 W5 time", said)
            if verb == "send":
                letter = command["letter"]
                key = (command["device"], letter["to"], letter["label"])
                first = first_letter.get(key)
                if (
                    first
                    and first["t1"] < command["t0"]
                    and first["letter"]["text"] != letter["text"]
                    and not interrupted
                ):
                    self.expect(code == 2, "W6 reused ID", said)
                has_failed = any(line.get("state") == "failed" for line in command["out"])
                has_failed |= any(
                    (c["device"], line["tag"]) == (command["device"], letter["tag"]) for c, line in self.failures
                )
                if code == 2 and not has_failed and letter["to"] not in self.groups:
                    others = [
                        c
                        for c in self.commands
                        if c["words"][0] == "send"
                        and self.may_know_of(command["device"], c)
                        and c is not command
                        and c["t0"] < command["t1"]
                        and (c["letter"]["to"], c["letter"]["label"]) == key[1:]
                        and c["letter"]["text"] != letter["text"]
                    ]
                    self.expect(
                        others or letter["to"] == self.person(command["device"]), "W6 only a reused ID is refused", said
                    )
                if (
                    code == 2
                    and not has_failed
                    and letter["to"] in self.groups
                    and letter["label"] in (None, letter["tag"])
                    and self.by_tag.get(letter["tag"]) is None
                ):
                    self.expect(
                        not self.membership(letter["to"], self.person(command["device"]), 0, command["t1"]),
                        "G1 a member may post",
                        said,
                    )
                if command["out"] and letter["label"]:
                    first_letter.setdefault(key, command)
            if verb == "sync" and code == 0 and command["out"] and command["out"][0]["outbox"]:
                writers = [
                    c
                    for c in self.by_device[command["device"]]
                    if c["words"][0] in ("send", "group") and c["t0"] < command["t1"] and command["t0"] < c["t1"]
                ]
                self.expect(writers, "W15 W18 gone from the outbox means saved", said)
            if verb == "save" and code == 1 and not interrupted:
                self.expect(
                    self.drops[self.person(command["device"])] or self.retention < NEVER or self.events["member"],
                    "F8 save",
                    said,
                )

    def rule_outbox(self):
        """A message stays listed until it is saved or cancelled, and a `sync` that exits 0 has saved all that was queued."""
        for (device, message), states in list(self.states.items()):
            queued = [command for command, _ in states if command["words"][0] == "send"]
            if not queued or any(line["state"] == "cancelled" for _, line in states):
                continue
            sent, row = queued[0], queued[0]["out"][0]["row"]
            cancels = [c for c in self.by_device[device] if c["words"][:2] == ["cancel", str(row)]]
            for command in self.by_device[device] if not cancels else ():
                is_listed = any(line.get("row") == row for line in command["out"])
                if (
                    command["t0"] > sent["t1"]
                    and command["t1"] < message.saved
                    and not command["signal"]
                    and command["code"] == 0
                    and (command["words"][0] == "sync" or command["words"][0] == "outbox" and not is_listed)
                ):
                    later = [
                        (c, line)
                        for c, line in states
                        if c["t0"] > command["t1"]
                        and line["state"] != "saved"
                        and not any(command["t0"] < again["t1"] and again["t0"] < c["t1"] for again in message.sends)
                    ]
                    self.expect(
                        not later,
                        "W15 W18 gone from the outbox means saved",
                        lambda: (
                            f"{device} #{command['n']} {command['words'][0]}, then {message} is {later[0][1]['state']}"
                        ),
                    )
                    break
            last = states[-1][1]
            if (
                self.events["end"]
                and not cancels
                and not self.options["quota"]
                # Deleting a note to oneself takes both of its rows.
                and not any(line["row"] in self.deleted[device] for _, line in self.seen[device].get(message, ()))
                and (
                    message.to not in self.groups or self.membership(message.to, message.sender, message.written, NEVER)
                )
            ):
                self.expect(
                    last["state"] == "saved",
                    "C11 N1101 saved mail does not turn failed"
                    if last["state"] == "failed" and any(line["state"] == "saved" for _, line in states)
                    else "W4 G13 queued mail is sent",
                    f"{device}: {message} ends as {last['state']} {last.get('reason')}",
                )

    def rule_drop(self):
        for person, drops in self.drops.items():
            droppers = {drop["device"] for drop in drops}
            for message in self.by_mailbox[person] if drops and self.retention == NEVER else ():
                if message.saved < self.events["flushed"][0]["at"] and not self.is_excused(message, NEVER):

                    def whole(c, line):
                        return line["type"] == "message" and (line.get("file") or {"state": "here"})["state"] == "here"

                    has = any(
                        whole(*sight) or sight[1]["row"] in self.deleted[d]
                        for d in droppers
                        for sight in self.seen[d].get(message, ())
                    )
                    self.expect(
                        has,
                        "C3 W20 drop takes only what a device has",
                        f"no dropping device of {person} has {message} whole",
                    )

    def rule_dropped_stays_gone(self):
        for device, about in self.devices.items():
            for drop in self.drops[about["person"]] if about["habit"] in ("visitor", "restored") else ():
                if (
                    drop["code"] == 0
                    and drop["out"]
                    and not drop["out"][0]["kept"]
                    and drop["t1"] < about["at"]
                    and self.retention == NEVER
                ):
                    for message in self.seen[device]:
                        if message in self.at_risk or any(drop["t0"] < one["t1"] for one in self.events["loss"]):
                            continue
                        if message.to == about["person"] and not (message.large and len(message.sends) > 1):
                            had = self.printed.get(drop["device"], {}).get(message, NEVER) < drop["t0"]
                            self.expect(
                                not had,
                                "W20 dropped mail is gone",
                                f"{device} got {message}, which #{drop['n']} dropped",
                            )

    def was_removed(self, device, group, by):
        return any(
            (change["group"], change["person"], change["verb"]) == (group, self.person(device), "remove")
            and change["t0"] < by
            for change in self.events["member"]
        )

    def rule_no_loss(self):
        """The only loss to be told of is that of a group's unfetched posts, after a removal from it."""
        for command in self.commands:
            told = any(
                line["type"] == "loss"
                and not self.was_removed(command["device"], line.get("group"), line["at"])
                or line.get("losses")
                for line in command["out"] + command["err"]
            )
            self.expect(
                not told or any(loss["stopped"] < command["t1"] for loss in self.events["loss"]),
                "C9 no false loss",
                f"{command['device']} #{command['n']} at {command['t0']} was told of a loss",
            )

    def rule_loss_is_told(self):
        """Whoever lacks saved mail that a loss took has been told of a loss."""
        for device, commands in self.by_device.items():
            person, about = self.person(device), self.devices[device]
            lacks = [
                message
                for message in self.by_mailbox[person]
                if message.saved < NEVER
                and message in self.at_risk
                and message not in self.survivors
                and message not in self.seen[device]
                and not self.drops[person]
            ]
            if lacks and about["habit"] not in ("visitor", "restored") and self.retention == NEVER:
                lines = [line for command in commands for line in command["out"] + command["err"]]
                self.expect(
                    any(line["type"] == "loss" or line.get("losses") for line in lines),
                    "C9 a loss is told",
                    f"{device} lacks {lacks[:3]}",
                )

    def rule_end(self):
        for device, commands in self.by_device.items():
            person, last = self.person(device), [command for command in commands if command.get("last")]
            status = next((line for command in last for line in command["out"] if line["type"] == "status"), None)
            if not status:
                continue
            taken = {line["row"] for command, line in self.failures if command["device"] == device}
            self.expect(
                status["failed"] == len(taken)
                and (not status["unreadable"] or "wreck" in self.options.get("also", "")),
                "W30 no damage",
                f"{device}: {status}",
            )
            self.expect(
                not status["expired"] or self.retention < NEVER,
                "C4 W13 no early expiry",
                f"{device} counts {status['expired']} expired",
            )
            self.expect(
                not (status["new"] or status["messages_left"] or status["files_waiting"] or status["file_bytes_left"]),
                "W18 status at rest",
                f"{device}: {status}",
            )
            stored = {message for seen in self.seen.values() for message in seen if message.to == person} | {
                m for m in self.by_mailbox[person] if m.saved < NEVER
            }
            missed = {m for m in stored - set(self.seen[device]) if not self.is_excused(m, NEVER)}
            if self.options["quota"]:  # Expiry can make room for refused mail even after the last fetch has begun.
                began = max(command["t0"] for command in last if command["words"][0] == "fetch")
                missed = {message for message in missed if message.saved < began}
            if self.retention == NEVER:
                self.expect(
                    len(missed) <= status["dropped"],
                    "W13 dropped mail is counted",
                    f"{device} lacks {len(missed)} and counts {status['dropped']}",
                )
                self.expect(
                    self.drops[person] or not status["dropped"],
                    "C3 nothing dropped unasked",
                    f"{device} counts {status['dropped']}",
                )
            else:
                self.expect(
                    len(missed) <= status["dropped"] + status["expired"],
                    "W13 dropped mail is counted",
                    f"{device} lacks {len(missed)}: {status}",
                )
            posts = Counter(
                (line["group"], line["from"], line["id"], line["tag"] if self.events["loss"] else "")
                for command in last
                if command.get("whole")
                for line in command["out"]
                if "group" in line and line.get("state") != "failed"
            )
            for post, count in posts.items():
                message = self.messages.get((self.names[post[1]], post[0], post[2]))
                self.expect(
                    count == 1 or message and message.is_ambiguous,
                    "B3 C10 once in history",
                    f"{device} lists {message} {count} times",
                )
            listed = Counter(line["row"] for command in last if command.get("whole") for line in command["out"])
            for message, sights in self.seen[device].items():
                row, line = sights[0][1]["row"], max(sights, key=lambda sight: sight[1]["at"])[1]
                if row in self.deleted[device] or message.is_ambiguous:
                    continue
                rule = "W19 N842 a note to oneself" if message.sender == message.to else "W19 history keeps all"
                self.expect(listed[row] == 1, rule, f"{device} lists {message} {listed[row]} times")
                is_member = message.to == person or self.membership(message.to, person, last[0]["t0"], NEVER)
                # Another device's post that this one sends again becomes its own, and whole.
                is_own = any(
                    one["row"] == row and one["state"] == "saved" and one["at"] > line["at"]
                    for _, one in self.states[device, message]
                )
                if (
                    is_member
                    and self.retention == NEVER
                    and not (
                        is_own and message.to in self.groups and (line.get("file") or {}).get("state") == "waiting"
                    )
                ):
                    state = (line.get("file") or {"state": "here"})["state"]
                    self.expect(
                        state == "here"
                        or state == "lost"
                        and (self.may_be_dropped(device, message, NEVER) or self.is_excused(message, NEVER)),
                        "F1 F10 file arrives",
                        f"{device}: {message} ends as {line.get('file')}",
                    )
                    if state == "here":
                        printed = any(c["words"][0] == "save" and int(c["words"][1]) == row for c in commands) or any(
                            c["words"][0] == "fetch" and one["type"] == "message" for c, one in sights
                        )
                        self.expect(
                            printed,
                            "W10 whole mail is printed",
                            f"{device}: {message} is whole and was never printed so",
                        )

    def rule_expiry(self):
        for device, seen in self.seen.items() if self.retention < NEVER else ():
            if self.devices[device]["habit"] == "restored":
                for message, sights in seen.items():
                    ends = [
                        min(
                            (
                                one["at"]
                                for c, one in self.states[s["device"], message]
                                if one["state"] == "saved" and c["t0"] >= s["t0"]
                            ),
                            default=NEVER,
                        )
                        for s in message.sends
                    ]
                    off = sum(
                        f["t1"] - f["t0"] + 5
                        for f in self.events["round"]
                        if f["t1"] > max(ends)
                        and {"power_cut", "below_three", "all_off", "loss", "restore"} & set(sum(f["lanes"], []))
                    )
                    self.expect(
                        sights[0][0]["t0"] < max(ends) + self.retention + 40 + off,
                        "C4 C31 expired mail is gone",
                        f"{device} got {message}, saved at {max(ends)}, at {sights[0][0]['t0']}",
                    )

    def rule_groups(self):
        for device, seen in self.seen.items():
            for message, sights in seen.items():
                if message.to in self.groups:
                    at = min(line["at"] for _, line in sights)
                    self.expect(
                        self.membership(message.to, self.person(device), message.written, at) is not False,
                        "G4 removed reads nothing new",
                        f"{device} read {message}",
                    )
                    self.expect(
                        self.membership(message.to, message.sender, message.written, at) is not False,
                        "G4 G8 removed posts nothing",
                        f"{device} was shown {message}",
                    )
        for command in self.commands:
            if command.get("last") and command["words"][:2] == ["group", "members"]:
                group, at = command["words"][2], command["t0"]
                if self.membership(group, self.person(command["device"]), at, at):
                    members = {person for person in self.names.values() if self.membership(group, person, at, at)}
                    listed = {self.names.get(line.get("address")) for line in command["out"]}
                    listed -= {
                        person for person in self.names.values() if self.membership(group, person, at, at) is None
                    }
                    self.expect(
                        listed == members, "G2 G6 G21 members agree", f"{command['device']} {group}: {listed ^ members}"
                    )

    def calm(self, device, t0, t1, most=1):
        """Whether at `most` so many nodes failed from t0 to t1, and nothing worse from 15 s (a link) or 90 s (a swarm) before."""
        for link in self.events["link"]:
            if link["device"] == device and link["t0"] < t1 and t0 < link["t1"] + 15:
                return False
        for round in self.events["round"]:
            faults = [
                f
                for f in self.events["fault"]
                if round["t0"] <= f["t0"] <= round["t1"] and f["what"] not in ("grow", "shrink", "directory")
            ]
            is_mild = all(
                f["what"] in ("kill", "term", "pause", "cut", "reboot", "disk", "lose", "relay")
                and len(f["nodes"]) <= (1 if f["what"] == "relay" else 2)
                for f in faults
            )
            is_mild |= self.options.get("single", False) and not any(
                f["what"] in ("full", "below_three") for f in faults
            )
            is_mild &= len(round["lanes"]) == 1 and len({node for f in faults for node in f["nodes"]}) <= 2
            if (
                not is_mild
                and round["t0"] < t1
                and t0 < round["healed"] + (15 if {f["what"] for f in faults} == {"relay"} else 90)
            ):
                return False
            if any(len(f["nodes"]) > most and f["t0"] < t1 and t0 < f["t1"] + 5 for f in faults):
                return False
        return True

    def rule_available(self):
        """With two members, one relay or the directory down, texts are saved and fetches end."""
        for command in self.commands if not self.options["quota"] else ():
            words, device = command["words"], command["device"]
            is_text = (
                words[0] == "send"
                and "--wait" in words
                and command["letter"]["bytes"] < 7000
                and command["letter"]["to"] not in self.groups
            )
            if (
                (is_text or words[0] == "fetch")
                and "--timeout" in words
                and float(words[words.index("--timeout") + 1]) >= 5
                and not command["signal"]
            ):
                if not self.devices[device]["link"] and self.calm(device, command["t0"], command["t1"], most=2):
                    self.expect(
                        command["code"] in (0, 2),
                        "C14 C17 C22 C26 C35 mail flows",
                        f"{device} #{command['n']} {words[0]} {command['t0']}..{command['t1']} exited {command['code']}",
                    )

    def rule_followers(self):
        self.waits = []
        for device, commands in self.by_device.items():
            for command in commands:
                if "--follow" in command["words"]:
                    end = command["signal"][1] if command["signal"] else command["t1"]
                    for message in self.owed(device, end, end):
                        began, at = max(message.saved, command["t0"]), self.printed.get(device, {}).get(message, NEVER)
                        if at < began or message.large or self.may_be_dropped(device, message, min(at, end)):
                            continue
                        if message.to in self.groups and not self.membership(
                            message.to, self.person(device), began - 10, end
                        ):
                            continue
                        wait = min(at, end) - began
                        self.waits.append((wait, device, message, began))
                        if self.calm(device, began, began + 5) and not self.devices[device]["link"]:
                            self.expect(
                                wait < 5,
                                "L1 follower in 5 s",
                                f"{device} waited {wait:.1f} s for {message} from {began}",
                            )
                        if message in self.at_risk:
                            continue
                        settled = max([began] + [r["t1"] for r in self.events["round"] if r["t0"] < min(at, end)])
                        self.expect(
                            min(at, end) < settled + 5
                            or any(
                                link["device"] == device and link["t0"] < min(at, end) and began < link["t1"] + 5
                                for link in self.events["link"]
                            ),
                            "B2 L1 follower in 5 s after an outage",
                            f"{device} waited for {message} from {began} to {min(at, end)}; settled at {settled}",
                        )
                        healed = max(
                            [r["healed"] for r in self.events["round"] if r["t0"] < min(at, end)]
                            + [
                                one["t1"]
                                for one in self.events["link"]
                                if one["device"] == device and one["t0"] < min(at, end)
                            ]
                            + [began]
                        )
                        self.expect(
                            min(at, end) < healed + 90,
                            "L3 L4 follower resumes",
                            f"{device} waited {wait:.1f} s for {message} from {began}",
                        )

    def rule_remains(self):
        for look in self.events["remains"]:
            spans = [(max(f["t0"], look["seen"]), min(f["t1"] + 3, look["at"])) for f in self.events["fault"]]
            off = sum(any(a <= second <= b for a, b in spans) for second in range(int(look["at"]) + 1))
            self.expect(
                not look["found"] or look["at"] - look["seen"] < 2 * self.retention + off + 5,
                "C5 expired mail leaves the disk",
                f"{look}; faults took {off} s",
            )

    def is_plain(self, command, seconds):
        words = command["words"]
        return (
            "--timeout" in words
            and float(words[words.index("--timeout") + 1]) >= seconds
            and not (command["signal"] or self.devices[command["device"]]["link"] or self.was_frozen(command))
        )

    def rule_full_disks(self):
        for round in self.events["round"]:
            if set(sum(round["lanes"], [])) <= {"full", "one_full"}:
                for c in self.commands:
                    if c["words"][0] == "fetch" and round["t0"] < c["t0"] < round["t1"] and self.is_plain(c, 5):
                        self.expect(c["code"] == 0, "C20 full disks serve reads", f"{c['device']} #{c['n']} {c['t0']}")

    def rule_others_are_saved(self):
        """A text does not wait while others to its mailbox are saved throughout, unless the relays are in trouble."""
        waits = [c for c in self.commands if c["words"][0] == "send" and "--wait" in c["words"] and c["out"]]
        for c in waits if not self.options["quota"] else ():
            if self.is_plain(c, 10) and c["letter"]["bytes"] < 7000 and c["letter"]["to"] not in self.groups:
                saves = [
                    other["t1"]
                    for other in waits
                    if other["letter"]["to"] == c["letter"]["to"]
                    and other["code"] == 0
                    and c["t0"] < other["t0"] < other["t1"] < c["t0"] + 10
                ]
                faults = [f for f in self.events["fault"] if f["t0"] < c["t1"] and c["t0"] < f["t1"]]
                is_rough = any(f["what"] in ("lossy", "resets", "partition", "stutter", "crash_loop") for f in faults)
                if not is_rough and (c["code"] == 0 or saves and min(saves) < c["t0"] + 2 and len(saves) > 2):
                    self.expect(
                        c["code"] in (0, 2),
                        "C14 a text is saved while others are",
                        f"{c['device']} #{c['n']} {c['t0']} exited {c['code']}; others {saves}; {[f['what'] for f in faults]}",
                    )

    def rule_status(self):
        """What an operator is told in the middle of faults."""
        for status in self.events["status"]:
            verdict = next((line["verdict"] for line in status["out"] if "verdict" in line), None)
            said = f"status {status['t0']}..{status['t1']} exited {status['code']}: {verdict}"
            self.expect(not status["alarm"] or self.events["loss"], "O2 N820 no false alarm of a restore", said)
            self.expect((status["code"] == 0) == (verdict == "healthy"), "O2 exits 0 only if healthy", said)
            if any(w["t0"] < status["t0"] and status["t1"] < w["t1"] for w in self.events["no_quorum"]):
                self.expect(verdict in ("failing", None), "O3 failing without a quorum", said)

    def rule_rolling(self):
        for roll in self.events["rolled"]:
            self.expect(roll["ready"] == 0, "O7 ready after a restart", f"{roll}")
        for fault in self.events["fault"]:
            for command in self.commands if fault["what"] in ("rolling", "two_any") else ():
                words, device = command["words"], command["device"]
                is_text = words[0] == "send" and "--wait" in words and command["letter"]["bytes"] < 7000
                if (
                    (is_text and command["letter"]["to"] not in self.groups or words[0] == "fetch")
                    and "--timeout" in words
                    and float(words[words.index("--timeout") + 1]) >= 5
                    and fault["t0"] < command["t0"] < fault["t1"]
                    and not (command["signal"] or self.devices[device]["link"] or self.options["quota"])
                    and not any(link["device"] == device for link in self.events["link"])
                ):
                    self.expect(
                        command["code"] in (0, 2),
                        "O6 O7 C35 mail flows in a rolling restart, or with any two dead",
                        f"{device} #{command['n']} {words[0]} {command['t0']}..{command['t1']} exited {command['code']} in {fault}",
                    )

    def rule_followers_strictly(self):
        """A save shows that the swarm was reachable. From then on only a fault that is under way excuses a follower."""
        harmless = ("grow", "shrink", "directory", "directory_disk", "clocks", "settings", "rolling", "two_any")
        for wait, device, message, began in self.waits:
            if self.devices[device]["link"] or message in self.at_risk or message.saved < began:
                continue
            during = [f for f in self.events["fault"] + self.events["link"] if f["t0"] < began + 5 and began < f["t1"]]
            during = [f for f in during if f["what"] not in harmless and f.get("device", device) == device]
            is_mild = all(f["what"] in ("kill", "term", "pause", "reboot", "lose") for f in during)
            if is_mild and len({node for f in during for node in f["nodes"]}) <= 2:
                self.expect(
                    wait < 5,
                    "B2 L1 follower in 5 s of a save",
                    f"{device} waited {wait:.1f} s for {message} from {began}; {[(f['what'], f['nodes']) for f in during]}",
                )

    def rule_nodes(self):
        for exit in self.events["exit"]:
            wanted = {"SIGKILL": -9, "SIGTERM": 0, "retire": 0}.get(exit["asked"])
            dials = [
                e["values"]
                for e in self.events["dials"]
                if (e["node"], e["dial"]) == (exit.get("node"), "fail") and e["at"] < exit["at"]
            ]
            could_not_start = (
                exit["code"] == 1
                and dials
                and any(dials[-1])
                and re.search(r"error: cannot (open|read) .*\(os error 5\)\n$", exit["said"])
            )
            self.expect(
                could_not_start
                or exit["code"] == wanted
                and exit.get("took", 0) < 20
                or exit["code"] == -15
                and exit["asked"] == "SIGTERM"
                and exit["took"] < 0.1,
                "O24 O32 node exits",
                f"{exit}",
            )
        for log in self.events["log"]:
            self.expect(not log["panics"], "O24 no panic", f"{log}")
            self.expect(not log["leaks"], "B5 P2 logs", f"{log}")
        for stuck in self.events["stuck"]:
            self.expect(
                False, "C16 C22 C33 C34 O2 heals alone", f"at {stuck['at']}: {stuck['what']}\n{stuck.get('status', '')}"
            )
        for round in self.events["round"]:
            self.expect(all(5 <= len(swarm) <= 7 for swarm in round["swarms"] or ()), "C23 swarm size", f"{round}")
        for command in self.events["operator"]:
            if command["words"] == ["check"]:
                self.expect(command["code"] == 0, "O5 check", f"{command}")


def load(path):
    return [json.loads(line) for line in open(path)]


def main():
    events = load(sys.argv[1])
    if not any(event["kind"] == "flushed" for event in events):
        events.append({"kind": "flushed", "at": 0})
    check = Check(events)
    saved = sum(message.saved < NEVER for message in check.all)
    print(
        f"{len(check.commands)} commands, {len(check.all)} messages, {saved} saved, {len(check.events['fault'])} faults, {sum(check.counts.values())} checks"
    )
    if "--all" in sys.argv:
        print(*(f"  {count:8} {rule}" for rule, count in sorted(check.counts.items())), sep="\n")
    waits = sorted(check.waits, key=lambda wait: wait[0])
    if waits:
        print(
            f"followers waited {waits[len(waits) // 2][0]:.2f} s at the median and {waits[-1][0]:.1f} s at most {waits[-1][1:]}"
        )
    for rule, count in Counter(rule for rule, _ in check.found).items():
        print(f"BROKEN {rule}: {count}")
        for detail in [detail for other, detail in check.found if other == rule][: 40 if "--all" in sys.argv else 5]:
            print(f"    {detail[:600]}")
    if check.events["harness"] or not check.events["end"]:
        print("no verdict: the run broke or did not end", *(event["error"] for event in check.events["harness"][:2]))
        return 2
    print(f"{len(check.found)} violations")
    return int(bool(check.found))


if __name__ == "__main__":
    sys.exit(main())
