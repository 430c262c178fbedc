"""For `dist/check`, in Wine, which shows a file's access list as its mode. N1900.

A home among other files, and one that an earlier release left open, must end up closed to others.
"""

import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path += [str(Path(__file__).parents[1] / "regressions" / folder) for folder in ("links", "kit")]
import own_wire  # noqa: E402, F401
from local_network import NET, ROOT, need, up, verdict  # noqa: E402

HOME, OTHERS = ROOT / "shared", 0o007


def run(home: Path, *words: object) -> None:
    command = [*sys.argv[1:], "--home", str(home), *map(str, words)]
    need(
        subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL).returncode == 0,
        f"{words} failed",
    )


def open_to_others(home: Path) -> list[str]:
    names = [".", "key", "key.copy", "invite", "mail.db", "notes.txt"]
    return [name for name in names if (home / name).exists() and (home / name).stat().st_mode & OTHERS]


up()
HOME.mkdir(0o755)
(HOME / "notes.txt").touch(0o644)
run(HOME, "init", "--invite", NET / "invite")
among_others = open_to_others(HOME)

(older := ROOT / "older").mkdir(0o755)
for file in [*HOME.glob("key*"), *HOME.glob("mail.db*"), HOME / "invite"]:
    (older / file.name).touch(0o644)
    (older / file.name).write_bytes(file.read_bytes())
run(older, "history")
found = [among_others, open_to_others(older)]
verdict(
    found == [[".", "notes.txt"], []],
    f"open to others, among other files and in an older home: {found}",
)
