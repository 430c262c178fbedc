"""A directory node gets a new address, and takes the lead before its card is admitted. `admit` must still work (O18). N3240.

--control: its card is admitted before the election.
"""

from fleet import op
from local_network import verdict, within
from moved_leader import moved_leader

admitted = op("network", "admit", moved_leader().folder).code
is_healthy = not admitted and within(60, lambda: not op("network", "status").code)
verdict(is_healthy, f"`admit` exits with {admitted}; the status is then Healthy: {is_healthy}")
