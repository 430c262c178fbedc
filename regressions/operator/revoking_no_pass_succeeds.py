"""`pass revoke` does not confirm the revocation of a number that was never a pass, as when one of the ten digits that passes
have after a new history is left out. Promises: O21, W1. Control: the number is typed correctly."""

from fleet import found, invite, op, run
from local_network import CONTROL, Worker, verdict

found()
op("network", "new-history", "--yes", "--timeout", "60s").must()
leaked = run("network", "pass", "rotate", "--json").must().lines("invite")[0]["pass"]
invite()
thief = Worker()
run("network", "pass", "rotate").must()
revoked = op("network", "pass", "revoke", leaked if CONTROL else leaked // 10, "--timeout", "60s")
works = thief.send(thief.address, "still here")
verdict(revoked.code != 0 or not works, f"`pass revoke` exits {revoked.code}; the leaked pass works: {works}")
