"""A directory node gets a new address, and takes the lead before its card is admitted. The status must not say that there is no
leader (O2). N3240.

--control: its card is admitted before the election.
"""

from fleet import op
from local_network import verdict, within
from moved_leader import moved_leader

moved_leader()
is_found = within(10, lambda: not op("network", "log", "--timeout", "5s").code)
status = op("network", "status", "--timeout", "5s")
verdict(
    is_found and "no leader" not in status.out, f"the leader is found: {is_found}; the status exits with {status.code}"
)
