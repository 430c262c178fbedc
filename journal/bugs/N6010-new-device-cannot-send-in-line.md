# N6010: a device that had never had a map could not send while it was in line

Status: fixed

**Found by** the tester of storms (a model).

**How it showed.** After only `init`, an urgent text took up to a minute, while the send guards were idle.

**Cause.** Without a map a device made only its read link, since one link is enough to ask for the map. A dial that waits in line over QUIC brings nothing.

**Fix.** Such a device makes its send link once it is told to wait, and gets the map by that. The tester's texts then took 0.2 to 0.4 s.

**Test.** `reaching::lines::a_device_that_has_never_had_a_map_sends_while_it_is_in_line`.
