"""Mail that is sent all through a change to the fleet, and a record of how long it waited."""

import threading
import time

import hosts
from local_network import each
from mail_traffic import Traffic


class Flow:
    def __init__(self) -> None:
        hosts.invite()
        self.traffic, self.longest_wait = Traffic(4), 0.0
        hosts.expect(self.traffic.once("before", timeout=120) == 0, "a send was not saved")
        self._ended = threading.Event()
        self._thread = threading.Thread(target=self._send, daemon=True)
        self._thread.start()

    def _send(self) -> None:
        last_saved = time.monotonic()
        while True:
            # A send that is not saved in time stays queued, and goes with a later one.
            is_last, unsaved = self._ended.is_set(), self.traffic.once("during", timeout=5)
            self.longest_wait = max(self.longest_wait, time.monotonic() - last_saved)
            if not unsaved:
                last_saved = time.monotonic()
                if is_last:
                    return
            time.sleep(0.2)

    def end(self) -> str:
        """Every message that was written, saved at once or not, must be shown once."""
        self._ended.set()
        self._thread.join()
        missing, doubled = self.traffic.audit(patience=120)
        hosts.expect(not missing and not doubled, f"missing: {missing}; shown twice: {doubled}")
        outboxes = each(lambda pair: pair[0]("outbox").must().out, self.traffic.pairs)
        hosts.expect(not any(outboxes), f"still queued: {outboxes}")
        shown = sum(len(set(reader.fetch(timeout=120))) for _, reader in self.traffic.pairs)
        written = next(self.traffic._numbers)
        hosts.expect(shown == written, f"{written} messages were written, and {shown} shown")
        return f"all {written} messages shown once; the longest wait was {self.longest_wait:.1f} s"
