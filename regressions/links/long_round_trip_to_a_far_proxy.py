"""A follower has mail through a SOCKS proxy with a password, at the far end of a round trip of 12 s.
Promises: L14, L8. Control: 9 s."""

from far_proxy import follow
from local_network import CONTROL, verdict

verdict(*follow(9 if CONTROL else 12, 330))
