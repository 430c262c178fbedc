"""For each rule of judge.py, one change to a record that breaks it."""


def sight(week, fits, kind="history", stage="by courier"):
    """The first line that fits, by default among those of the last look before the loss."""
    return next(
        (view, line, letter)
        for view, line, letter in week.sights()
        if view["kind"] == kind and view.get("stage", stage) == stage and fits(week, view, line, letter)
    )


def alter(fits, kind="history", stage="by courier", **fields):
    return lambda week: sight(week, fits, kind, stage)[1].update(fields)


def erase(fits, kind="history", stage="by courier"):
    def plant(week):
        view, line, _ = sight(week, fits, kind, stage)
        view["lines"].remove(line)

    return plant


def received(week, view, line, letter):
    return week.is_for(letter, view["person"]) and not letter.get("data")


def fetched(week, view, line, letter):
    return received(week, view, line, letter) and view["device"] == "Bosco.first"


def carried(week, view, line, letter):
    return received(week, view, line, letter) and view["opened"] and week.saved[line["id"]] < week.complete_to(view)


def revised_by(verb):
    def fits(week, view, line, letter):
        return received(week, view, line, letter) and any(
            it["verb"] == verb and it["id"] in (other["id"] for other in view["lines"])
            for it in week.later_than(letter)
        )

    return fits


def unrevised(week, view, line, letter):
    return letter["verb"] == "send" and not week.later_than(letter)


def correction(week, view, line, letter):
    return letter["verb"] == "correct" and not line["urgent"] and not line["superseded"]


def quoting(is_superseded):
    def fits(week, view, line, letter):
        quote = line["reply_to"]
        return quote and quote["row"] and not line["superseded"] and quote["superseded"] == is_superseded

    return fits


def own(receipt):
    def fits(week, view, line, letter):
        return view["device"] == letter["device"] and line["receipt"] == receipt and not line["superseded"]

    return fits


def forget_receipts(week):
    for _, line, _ in week.sights():
        line["receipt"] = None


def repeat(week):
    view, line, _ = sight(week, carried, "read")
    view["lines"].append(line)


def swap(week):
    reads = [it for it in week.sights() if it[0]["device"] == "Fatou.first" and week.is_calm(it[0])]
    first, *_, last = (it["id"] for view, _, it in reads if view["kind"] == "read" and it["to"] == "Water")
    rows = {line["id"]: line["row"] for _, line, _ in reads}
    for _, line, _ in reads:
        line["row"] = {first: rows[last], last: rows[first]}.get(line["id"], line["row"])


def last(week, kind, fits=lambda it: True):
    return [it for it in week.events[kind] if week.is_calm(it) and fits(it)][-1]


def change(kind, fits=lambda it: True, **fields):
    return lambda week: last(week, kind, fits).update(fields)


def open_first_order(week):
    week.events["answer"].clear()
    last(week, "read", lambda it: it["person"] == "Bosco")["order"]["is_open"] = False


def misreport(person, entry):
    def plant(week):
        people = last(week, "board")["people"]
        people[person] = entry(*people[person])

    return plant


def postdate(week):
    last(week, "read", lambda it: it["opened"])["opened"]["complete_to"] += 10**6


def save_in_camp(week):
    cut = week.the("link")["t1"]
    view, line, _ = next(
        it
        for it in week.sights()
        if it[1]["state"] == "queued" and it[0]["person"] in ("Fatou", "Grace", "Hawa") and it[2]["t0"] > cut + 1
    )
    line["state"] = "saved"
    week.events["read"] = [it for it in week.events["read"] if not it["opened"] or it["t0"] > view["t1"]]


PLANTS = {
    "all mail arrives by courier": erase(lambda *it: received(*it) and it[1]["person"] == "Grace"),
    "all mail arrives after the loss": erase(lambda *it: received(*it) and unrevised(*it), stage="after the loss"),
    "no message is given up": alter(own("delivered"), resend="failed"),
    "printed once": repeat,
    "a fetch skips nothing": erase(fetched, "read"),
    '"complete up to" is true': erase(carried, "read"),
    '"complete up to" is not in the future': postdate,
    "nothing is changed or invented": alter(received, text="other"),
    "a voice note arrives whole": alter(lambda week, view, line, letter: line["data"], "read", data="other"),
    "one row for a message": alter(received, row=10**6),
    "saved before written comes first": swap,
    "one order": swap,
    "superseded words never stand": alter(revised_by("correct"), superseded=False),
    "a withdrawn message shows nothing": alter(revised_by("withdraw"), former_text="the first words"),
    "the last words stand": alter(unrevised, superseded=True),
    "a revision names its message": alter(correction, revises={"id": "another"}),
    "a revision is as urgent as its message": alter(correction, urgent=True),
    "a reply quotes its original": alter(quoting(False), reply_to={"id": "another", "row": 1, "text": ""}),
    "a quote goes with its original's words": alter(quoting(True), reply_to={"id": "", "text": "the first words"}),
    '"Delivered" is true': alter(own("expired"), stage="expired", receipt="delivered"),
    '"Got it" is true': alter(lambda *it: own("delivered")(*it) and not it[2]["urgent"], receipt="acknowledged"),
    '"Got it" reaches the sender': alter(own("acknowledged"), receipt="delivered"),
    "a receipt rides in the next text": forget_receipts,
    '"Expired" is never early': alter(own("delivered"), receipt="expired"),
    "unread urgent mail is called expired": forget_receipts,
    "expired mail arrives when it is sent again": lambda week: week.the("resend").update(t0=10**6),
    "only posters announce": lambda week: week.the("demotion").update(whom="Amina"),
    "a poster changes nothing": change("overreach", code=0),
    "an earlier order never replaces a later": change("read", order={"version": 1, "is_open": True}),
    "the order in force is shown": change("read", lambda it: it["opened"], order=None),
    "each version asks again": open_first_order,
    "the board accounts for everybody": lambda week: last(week, "board")["people"].pop("Grace"),
    "the board is true as of its time": misreport("Grace", lambda state, version: ["silent", version]),
    "the board says who has which version": misreport("Grace", lambda state, version: [state, 1]),
    "a driver's files hold no text, name or address": change("trip", leaks=["a name"]),
    "only a wrong file gets an error": change("read", lambda it: it.get("mishap") == "cut", code=0),
    "a smooth trip brings everything": change("read", lambda it: it.get("left_at"), left_at=10**6),
    "in camp only a courier's answer says saved": save_in_camp,
    "no node keeps an address, a name or a text": lambda week: week.the("node").update(leaks=["an address"]),
    "no node fails by itself": lambda week: week.the("node").update(panicked=True),
}
