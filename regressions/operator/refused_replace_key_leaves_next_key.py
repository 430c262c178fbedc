"""After `replace-key`, no earlier copy of the operator's folder can administer the network. Promises: O22, W1. Trigger: an earlier
`replace-key` was refused, since 16 passes were in use. Control: there was no earlier try."""

import shutil

from fleet import found, op, run
from local_network import CONTROL, NET, ROOT, need, verdict

found()
for _ in range(15):
    run("network", "pass", "rotate").must()
if not CONTROL:
    need(op("network", "replace-key").code == 3, "it was not refused")
run("network", "pass", "revoke", 1).must()
copy = shutil.copytree(NET, ROOT / "leaked-backup")
op("network", "replace-key").must()
for key in copy.glob("operator.key.*"):
    key.replace(copy / "operator.key")
change = op("network", "set", "--replace-after", "1h", "--dir", copy)
verdict(change.code == 3, f"after replace-key, a change from the earlier copy of the folder exits {change.code}")
