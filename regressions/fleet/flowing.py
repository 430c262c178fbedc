"""Mail that is sent all through a change to the fleet, and a record of how long it waited."""

import itertools
import threading
import time
from collections import Counter

import hosts
from local_network import Worker, each, within


class Flow:
    def __init__(self) -> None:
        hosts.invite()
        self.pairs = each(lambda _: (Worker(), Worker()), range(4))
        # Whatever a sender's device has taken, saved or still queued.
        self.taken: dict[Worker, set[str]] = {reader: set() for _, reader in self.pairs}
        self.longest_wait, self._numbers, self._ended = 0.0, itertools.count(), threading.Event()
        hosts.expect(self.send(timeout=180), "the first sends were not saved")
        self._thread = threading.Thread(target=self._keep_sending, daemon=True)
        self._thread.start()

    def send(self, timeout: int) -> bool:
        """Sends to every reader at once, and returns whether all was saved."""

        def send(pair: tuple[Worker, Worker]) -> bool:
            (sender, reader), text = pair, f"message {next(self._numbers)}"
            sent = sender("send", reader.address, text, "--wait", "--timeout", timeout)
            if sent.code == 0 or text in sender("outbox").out:
                self.taken[reader].add(text)
            return sent.code == 0

        return all(each(send, self.pairs))

    def _keep_sending(self) -> None:
        last_saved = time.monotonic()
        while not self._ended.wait(0.2):
            is_saved = self.send(timeout=5)
            self.longest_wait = max(self.longest_wait, time.monotonic() - last_saved)
            last_saved = time.monotonic() if is_saved else last_saved

    def end(self) -> str:
        """Every message that was taken must be shown, and none twice."""
        self._ended.set()
        self._thread.join()
        hosts.expect(self.send(timeout=180), "the last sends were not saved")
        for sender, reader in self.pairs:
            within(120, lambda: sender("sync") and self.taken[reader] <= set(reader.fetch()))
            doubled = [text for text, count in Counter(reader.shown).items() if count > 1]
            missing = self.taken[reader] - set(reader.shown)
            hosts.expect(not missing and not doubled, f"missing: {missing}; shown twice: {doubled}")
        taken, written = sum(map(len, self.taken.values())), next(self._numbers)
        return f"{taken} of {written} messages taken, each shown once; the longest wait was {self.longest_wait:.1f} s"
