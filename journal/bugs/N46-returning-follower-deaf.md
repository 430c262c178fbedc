# A follower who returned with queued mail never read

Status: fixed

**Found by** the simulator (seed 2037161), and shown on real processes by the reviewing tester (a model). The read relays had been retired meanwhile. The queued message was saved, and no mail came.

**Cause.** A send link that answered counted as proof that the map was current, though it is sent no updates. So the search for a read guard never asked anybody for the map.

**Fix.** Only a read guard that is being heard, or a relay that has just shown that it has no newer map, counts. The worker's own send guards are asked first, and a dial to a relay of another duty always names the map's version.

**Cost.** While all read guards are down, a send guard gets a dial for the map after 20 s, and then at doubling gaps up to ten minutes.

**Tests.** `reaching::returns::a_follower_whose_read_relays_have_all_gone_…` and `a_send_guard_is_asked_for_the_map_as_soon_among_hundreds` in the simulator.
