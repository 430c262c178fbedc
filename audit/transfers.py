"""Episodes in which a hop fails under a transfer, on links slow enough to choose the moment."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import cycle, product
from math import inf

from check import VISIBLE_SECONDS
from episodes import episode
from faults import Faults
from fleet import Node
from outages import PATIENCE_SECONDS, Fault, Outages, machines, paused
from privacy import PLAINTEXT
from record import Send, now
from wires import WORKERS, Drop, Link, Machine, both_ways, dropping, one_way
from workers import Device, Letter

PHOTO_BYTES, VIDEO_BYTES = 150_000, 2_000_000
# A link's rate is such that its file crosses in this time. A text gets the photo's link.
CROSSING_SECONDS = 3
# What headers and padding add to a file.
OVERHEAD = 1.15
# Around the time at which a worker gives up on a stalled download and dials another guard.
BLACKOUT_SECONDS = (1.7, 2.0, 2.3, 2.6, 3.0, 4.0)
TRANSPORTS = ("QUIC", "TCP")
WAYS = list(product(TRANSPORTS, ("up", "down")))
CUTS: dict[str, Callable[[list[Machine], list[Machine]], list[Drop]]] = {
    "unplugged": both_ways,
    "deaf": one_way,
    "unheard": lambda workers, relays: one_way(relays, workers),
}

# Seconds from a fault until a message was saved, and from the later of those until it was shown.
Waits = tuple[float, float]


@dataclass(frozen=True)
class Case:
    transport: str
    direction: str
    size: int
    midway: bool = True
    cut: str = ""


class Transfer:
    """A sender and a reader. The one who moves the file in the case's direction is on `link`."""

    def __init__(self, faults: Faults, pool: ThreadPoolExecutor, case: Case, link: Link) -> None:
        self.crew, self.record, self.pool = faults.crew, faults.record, pool
        self.case, self.link = case, link
        link.limit(max(case.size, PHOTO_BYTES) * OVERHEAD / CROSSING_SECONDS)
        self.sender, self.reader = self.crew.guest("sender"), self.crew.guest("reader")
        (self.sender if case.direction == "up" else self.reader).line[:0] = link.machine.enter
        self.file = faults.draw.randbytes(case.size)
        self.carried_before = 0

    def send(self, file: bytes = b"") -> Send:
        label = f"m{next(self.crew.labels)}"
        return self.sender.send(Letter(self.reader.name, label, f"{PLAINTEXT} {label}", file), 30)

    def shown_at(self, send: Send) -> float:
        while True:
            times = [shown.at for shown in self.record.shown if shown.label == send.label]
            if times or send.code or now() > send.ended + PATIENCE_SECONDS:
                return min(times, default=inf)
            time.sleep(0.2)

    def guard(self, relays: list[Machine]) -> Machine:
        """The relay through which a text passes now."""
        with self.link.counting(relays) as counts:
            send = self.send()
            self.record.expect(self.shown_at(send) < inf, "available", f"{self.case}: {send}")
            return relays[max(range(len(relays)), key=counts().__getitem__)]

    def share_carried(self) -> float:
        return (self.link.carried(self.case.direction) - self.carried_before) / self.case.size

    def start(self) -> Future[Send]:
        """Sends the file, and returns once a tenth of it has crossed the link."""
        self.carried_before = self.link.carried(self.case.direction)
        job, deadline = self.pool.submit(self.send, self.file), now() + PATIENCE_SECONDS
        while self.share_carried() < 0.1 and now() < deadline:
            time.sleep(0.05)
        return job

    def finish(self, when: str, struck: float, started: Future[Send] | None) -> Waits:
        """Runs in a fault. A file that is under way is followed by a text, which may not wait."""
        if started:
            in_time = self.share_carried() < 1
            self.record.expect(in_time, "audit", f"{when} after the file had crossed: {self.case}")
        job = started or self.pool.submit(self.send, self.file)
        text = self.judge(when, struck, self.send(), 0) if started else (0, 0)
        crossing = CROSSING_SECONDS if self.file and self.case.direction == "down" else 0
        file = self.judge(when, struck, job.result(), crossing)
        return max(text[0], file[0]), max(text[1], file[1])

    def judge(self, when: str, struck: float, send: Send, crossing: float) -> Waits:
        """`crossing` is its time on the reader's own link, which comes on top of the promise."""
        self.record.expect(send.code == 0, "available", f"{when}, {self.case}: {send}")
        wait = 0 if send.code else self.shown_at(send) - max(send.ended, struck) - crossing
        late = f"{when}, {self.case}: shown {wait:.1f} s + {crossing} s after {send}"
        self.record.expect(wait <= VISIBLE_SECONDS, "pushed-in-fault", late)
        return send.ended - struck, wait


def report(when: str, waits: list[Waits]) -> None:
    saved, shown = map(max, zip(*waits, strict=True))
    print(f"          {when}: saved within {saved:.1f} s; shown within {shown:.1f} s", flush=True)


class Transfers:
    def __init__(self, faults: Faults) -> None:
        self.faults, self.fleet, self.record = faults, faults.fleet, faults.record
        self.outages = Outages(faults)
        self.links: list[Link] = []

    @contextmanager
    def online(self, cases: list[Case]) -> Iterator[tuple[list[Transfer], ThreadPoolExecutor]]:
        """Senders follow too, so that a fault meets an open link and not a dial."""
        self.links += map(Link, range(len(self.links), len(cases)))
        done = threading.Event()
        follow = partial(Device.fetch, seconds=threading.TIMEOUT_MAX, follow=True, until=done)
        with ThreadPoolExecutor(4 * len(cases)) as pool:
            transfers = list(map(partial(Transfer, self.faults, pool), cases, self.links))
            devices = [device for t in transfers for device in (t.sender, t.reader)]
            on_tcp = [t.link.machine for t in transfers if t.case.transport == "TCP"]
            with dropping(one_way(on_tcp, machines(self.fleet.of("relay")), "ip protocol udp")):
                list(pool.map(lambda device: device.must("sync"), devices))
                jobs = [pool.submit(follow, device) for device in devices]
                try:
                    yield transfers, pool
                    time.sleep(VISIBLE_SECONDS)
                finally:
                    done.set()
                for job in jobs:
                    job.result()
                for code in pool.map(lambda transfer: transfer.reader.fetch(30), transfers):
                    self.record.expect(code == 0, "available", f"a last fetch gave {code}")

    def lose_guard(self, transfer: Transfer) -> Waits:
        guard, case = transfer.guard(machines(self.fleet.of("relay"))), transfer.case
        started = transfer.start() if case.midway else None
        with dropping(CUTS[case.cut]([transfer.link.machine], [guard])):
            return transfer.finish(f"its guard {case.cut}", now(), started)

    @episode
    def own_guard_lost(self) -> None:
        """Each worker loses the guard that it is using, and nobody else does."""
        moments = [(0, False), *product((PHOTO_BYTES, VIDEO_BYTES), (False, True))]
        cases = [Case(*way, *moment, cut) for way, moment, cut in product(WAYS, moments, CUTS)]
        with self.online(cases) as (transfers, pool):
            waits = dict(zip(cases, pool.map(self.lose_guard, transfers), strict=True))
        for way in WAYS:
            report(" ".join(way), [waits[c] for c in cases if (c.transport, c.direction) == way])

    def black_out(self, transfer: Transfer, seconds: float) -> None:
        """Its own link fails under a file and a text, and returns. Both must arrive."""
        relays = machines(self.fleet.of("relay"))
        transfer.guard(relays)
        file = transfer.start()
        with dropping(both_ways([transfer.link.machine], relays)):
            text = transfer.pool.submit(transfer.send)
            time.sleep(seconds)
        for send in (text.result(), file.result()):
            lost = f"after a blackout of {seconds} s, {transfer.case}: {send}"
            self.record.expect(transfer.shown_at(send) < inf, "available", lost)

    @episode
    def guard_lost_after_blackout(self) -> None:
        """What a follower learns from a false alarm must not slow it when its guard does die."""

        def suffer(transfer: Transfer, seconds: float) -> Waits:
            self.black_out(transfer, seconds)
            return self.lose_guard(transfer)

        # Only a few of the slow links meet the worst timing, so there are twice as many.
        plan = list(product(TRANSPORTS, (PHOTO_BYTES, PHOTO_BYTES, VIDEO_BYTES), BLACKOUT_SECONDS))
        cases = [Case(transport, "down", size, cut="unplugged") for transport, size, _ in plan]
        with self.online(cases) as (transfers, pool):
            waits = list(pool.map(suffer, transfers, [seconds for *_, seconds in plan]))
        for name in TRANSPORTS:
            report(name, [w for c, w in zip(cases, waits, strict=True) if c.transport == name])

    def unplugged(self, nodes: list[Node]) -> Fault:
        workers = [WORKERS, *(link.machine for link in self.links)]
        return dropping(both_ways(machines(nodes), workers + self.outages.others(nodes)))

    def unheard(self, nodes: list[Node]) -> Fault:
        return dropping(one_way(machines(nodes), self.outages.others(nodes)))

    @episode
    def hops_lost_in_transfers(self) -> None:
        """Every relay fails in turn, so each worker loses both its guards and both middles."""
        draw = self.faults.draw
        faults: dict[str, Callable[[list[Node]], Fault]] = {
            "paused": paused,
            "killed": self.fleet.killed,
            "unplugged": self.unplugged,
            "unheard by nodes": self.unheard,
        }
        hows = cycle(draw.sample(list(faults), 4))
        rounds = list(zip(self.fleet.of("relay"), hows, strict=False))
        rounds += zip(self.faults.swarm(), draw.sample(list(faults), 2), strict=False)
        cases = [Case(*way, size) for way, size in product(WAYS, (PHOTO_BYTES, VIDEO_BYTES))]
        with self.online(cases) as (transfers, pool):
            # A device that has just woken may put a send off for as long as another file takes.
            list(pool.map(lambda transfer: transfer.shown_at(transfer.send()), transfers))
            for node, how in rounds:
                when, jobs = f"{node.folder.name} {how}", list(pool.map(Transfer.start, transfers))
                with faults[how]([node]):
                    finish = partial(self.finish, when, now())
                    report(when, list(pool.map(finish, transfers, jobs)))
                self.fleet.settle()

    @staticmethod
    def finish(when: str, struck: float, transfer: Transfer, job: Future[Send]) -> Waits:
        return transfer.finish(when, struck, job)
