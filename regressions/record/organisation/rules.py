"""Judges a record by a class's `rule_` methods, and then sees that each rule finds a violation that is planted in it."""

import json
from collections import Counter, defaultdict

NEVER = float("inf")


class Judge:
    """A subclass fills `letters`, and `saved`: the time by which each letter is known to have been saved."""

    def __init__(self, path):
        self.events, self.found, self.counts = defaultdict(list), defaultdict(list), Counter()
        for event in map(json.loads, open(path)):
            self.events[event["kind"]].append(event)

    def the(self, kind):
        return self.events[kind][0]

    def expect(self, held, rule, *detail):
        self.counts[rule] += 1
        if not held:
            self.found[rule].append(detail)

    def judge(self):
        for name in dir(self):
            if name.startswith("rule_"):
                getattr(self, name)()
        return self

    def rule_nodes(self):
        for node in self.events["node"]:
            self.expect(not node["leaks"], "no node keeps an address, a name or a text", node)
            self.expect(not node["panicked"], "no node fails by itself", node)
        for exit in self.events["exit"]:
            self.expect(exit["asked"], "no node fails by itself", exit)


def main(kind, plants, path):
    """0 if all rules hold, 1 if one is broken or a plant is missed, and 2 if the record does not end."""
    record = kind(path)
    if not record.events["end"]:
        print(f"no verdict: {path} does not end")
        return 2
    record.judge()
    saved = sum(record.saved[tag] < NEVER for tag in record.letters)
    print(f"{len(record.letters)} messages, {saved} saved, {len(record.events['command'])} commands")
    for rule, count in sorted(record.counts.items()):
        print(f"{count:8} {rule}" + f": BROKEN {len(record.found[rule])} times" * bool(record.found[rule]))
        for detail in record.found[rule][:4]:
            print("           ", *detail)
    missed = []
    for rule in sorted({*plants, *record.counts}):
        spoilt = kind(path)
        plants[rule](spoilt)
        if len(spoilt.judge().found[rule]) <= len(record.found[rule]):
            missed.append(rule)
    print(f"{len(plants) - len(missed)} of {len(plants)} planted violations were found", *missed, sep="; missed: ")
    return int(bool(missed) or any(record.found.values()))
