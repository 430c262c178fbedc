"""`init` in a folder that holds the invite, under the name that the README gives it, leaves that invite usable, or refuses the folder.

Promises: W1, W26 (`restore` and `rejoin` need the invite). Control: the file is called invite.txt.
"""

import shutil

from local_network import CONTROL, NET, ROOT, run, up, verdict

up()
stick = ROOT / "stick"
stick.mkdir()
invite = stick / ("invite.txt" if CONTROL else "invite")
shutil.copy(NET / "invite", invite)
first = run("--home", stick, "init", "--invite", invite)
second = run("--home", ROOT / "second", "init", "--invite", invite)
verdict(second.code == 0, f"`init` exited with {first.code}; the next use of that invite with {second.code}")
