"""A script sets homes up from a list, with SWARMPOST_PASSPHRASE_FILE set. Each home that `init --passphrase` makes opens with that file.

Promise: P12, and the table of variables in docs/reference/commands.md. Standard input is the rest of the list, as in `while read name`.
Control: standard input is the passphrase.
"""

import os

from local_network import CONTROL, NET, ROOT, run, up, verdict

up()
(ROOT / "passphrase").write_text("seven wells north\n")
os.environ["SWARMPOST_PASSPHRASE_FILE"] = str(ROOT / "passphrase")
made = run(
    "--home",
    ROOT / "first",
    "init",
    "--invite",
    NET / "invite",
    "--passphrase",
    stdin="seven wells north\n" if CONTROL else "second\nthird\n",
)
opened = run("--home", ROOT / "first", "phrase")
verdict(made.code != 0 or opened.code == 0, f"`init` exited with {made.code}, and then `phrase` with {opened.code}")
