"""Episodes in which the operator changes the network's key or its settings."""

import shutil
import time

from check import REPORT_SECONDS
from episodes import episode
from faults import Faults
from record import now

ACCEPT = ("network", "accept-loss", "directory")
BRIEFLY = ("--timeout", "3s")
REFUSED, UNKNOWN, UNHEALTHY = 3, 4, 6


class Controls:
    def __init__(self, faults: Faults) -> None:
        self.faults, self.fleet, self.record = faults, faults.fleet, faults.record

    @episode
    def shortened_retention(self) -> None:
        """Had the refused second taken hold, the last reading would miss mail."""
        usual = self.retention()
        for words, code, seconds in (
            (["1s"], REFUSED, usual),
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

        def try_old_key(when: str, codes: tuple[int, ...], *words: str) -> None:
            done = self.fleet.command(*words, "--dir", old, *BRIEFLY)
            self.record.expect(done.returncode in codes, "old-key", f"{when}: {done}")

        def expect_new_key_only(when: str) -> None:
            before = self.settings_and_passes()
            for words in ("set --replace-after 31m", "pass rotate", "invite", "replace-key"):
                try_old_key(when, (REFUSED,), "network", *words.split())
            after = self.settings_and_passes()
            self.record.expect(after == before, "old-key", f"{when}: {before} became {after}")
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
        # With no leader to refuse it, the command may time out. Only its effect tells.
        for when in ("as the directory starts", "once the directory is stranded"):
            deadline = now() + REPORT_SECONDS
            while now() < deadline:
                try_old_key(when, (REFUSED, UNKNOWN), *ACCEPT, "--yes")
                time.sleep(0.1)
            self.expect_stranded_directory(f"after the old key's accept-loss, {when}")
        # The same command, tried once, must work with the new key. So the key made the difference.
        self.fleet.must(*ACCEPT, "--yes", *BRIEFLY)
        self.fleet.settle()
        expect_new_key_only("after the restore")

    def settings_and_passes(self) -> str:
        return self.fleet.must("network", "set") + self.fleet.must("network", "pass", "list")

    def expect_stranded_directory(self, when: str) -> None:
        """It has no leader, and `accept-loss` still offers to act."""
        status = self.fleet.command("network", "status", *BRIEFLY)
        offer = self.fleet.command(*ACCEPT, *BRIEFLY)
        found = (status.returncode, offer.returncode, "--yes" in offer.stderr)
        is_stranded = found == (UNHEALTHY, REFUSED, True) and "has no leader" in status.stdout
        self.record.expect(is_stranded, "old-key", f"not stranded {when}: {status}, {offer}")
