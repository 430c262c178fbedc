"""Episodes in which the operator changes the network's key or its settings."""

import shutil
import time

from check import REPORT_SECONDS
from episodes import episode
from faults import Faults
from fleet import wait_until
from record import now

ACCEPT = ("network", "accept-loss", "directory", "--yes")


class Controls:
    def __init__(self, faults: Faults) -> None:
        self.faults, self.fleet, self.record = faults, faults.fleet, faults.record

    @episode
    def shortened_retention(self) -> None:
        """Had the refused second taken hold, the last reading would miss mail."""
        usual = self.retention()
        for words, code, seconds in (
            (["1s"], 3, usual),
            (["1h", "--yes"], 0, 3600),
            ([f"{usual}s"], 0, usual),
        ):
            done = self.fleet.command("network", "set", "--retention", *words)
            time.sleep(REPORT_SECONDS)
            found = (done.returncode, self.retention())
            self.record.expect(found == (code, seconds), "retention", f"{words} gave {found}")

    def retention(self) -> int:
        return int(self.fleet.ask("network", "set")[0]["retention_seconds"])

    @episode
    def replaced_key(self) -> None:
        """The old key stays refused, even by a directory whose only disk is from before."""
        directory, old = self.fleet.of("directory"), self.fleet.root / "old-operator"
        old.mkdir(exist_ok=True)
        for name in ("operator.key", "network.toml"):
            shutil.copy(self.fleet.root / name, old)

        def try_old_key(when: str, *words: str) -> None:
            done = self.fleet.command(*words, "--dir", old, "--timeout", "3s")
            self.record.expect(done.returncode != 0, "old-key", f"{when}: {done}")

        def expect_new_key_only(when: str) -> None:
            for words in ("set --replace-after 31m", "pass rotate", "invite", "replace-key"):
                try_old_key(when, "network", *words.split())
            self.fleet.must("network", "set", "--replace-after", "30m")
            self.faults.expect_service(when)
            self.faults.expect_newcomer(when)

        self.faults.back_up(directory[:1])
        self.fleet.invite.write_text(self.fleet.must("network", "replace-key"))
        expect_new_key_only("after replace-key")
        time.sleep(REPORT_SECONDS)
        self.fleet.stop(directory)
        for node in directory:
            self.faults.spoil(node, "old" if node is directory[0] else "empty")
        self.faults.reboot(directory)
        began = now()
        while now() < began + REPORT_SECONDS:
            try_old_key(f"{now() - began:.1f} s after the restore", *ACCEPT)
            time.sleep(0.1)
        wait_until("accept-loss", lambda: self.fleet.command(*ACCEPT).returncode == 0)
        self.fleet.settle()
        expect_new_key_only("after the restore")
