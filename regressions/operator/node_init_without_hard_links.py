"""`node init` and `network init` work on a file system with no hard links and no flags for renaming, and replace no key there.
Control: an ordinary one."""

import subprocess

from local_network import CONTROL, ROOT, spawn, verdict
from stick import as_on_the_stick


def code(*words: object) -> int:
    return spawn(*words, stdout=subprocess.DEVNULL, preexec_fn=None if CONTROL else as_on_the_stick).wait()


def init(number: int) -> int:
    place = ["--host", f"d{number}", "--address", f"127.0.0.{number}:7400"]
    return code("node", "init", "--dir", ROOT / f"d{number}", "--role", "directory", *place)


def keys() -> list[bytes]:
    return [path.read_bytes() for path in sorted(ROOT.glob("d?/node.key"))]


codes = [init(number) for number in (1, 2, 3)]
first = keys()
init(1)
codes.append(code("network", "init", *sorted(ROOT.glob("d?")), "--dir", ROOT / "operator"))
verdict(not any(codes) and keys() == first, f"the commands exit {codes}; the keys are unchanged: {keys() == first}")
