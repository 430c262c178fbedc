# N4204: after all relays had hung, a new follower could wait 8 s

Status: fixed

**Found by** the simulator's `a_new_followers_first_relay_falls_silent_after_a_handshake_that_sat_through_a_hang`, when its draws moved. It failed on 4 of 12 shifts of its seed at the start of 0.7.0, and later on 16 of 24.

**Cause.** A handshake that sat through the hang gave a round trip of 4.6 s, and the device remembered that. The link brought the map, so the search began afresh with the new guards, at the pace of that round trip.
Its first dial went to a guard that had frozen again, and the first knocks followed only after 5 s. [N1920](N1920-mute-guard-after-a-hang.md) had bounded the other waits that rest on such a figure.

**A wrong fix.** The search was first made to prefer its own knocks' round trip. That changed nothing, since the new map starts a search that has timed no knock.

**Fix.** A handshake's round trip is not remembered if frozen relays have just woken, and knocks were over 2 s quicker.

**Cost.** Behind something that answers TCP nearby, a link whose round trip really is that long keeps its earlier figure for one more search.

**Test.** That one, unchanged. It now passes on 24 shifts of 24.
