# A returning worker never called the DNS name

Status: fixed

**Found by** the tester of long runs (a model). After all of 18 relays had been replaced, none of eight returning workers called the name, and their mail ran towards expiry.

**Cause.** The name stood at a fixed place in the list of relays to knock at, and can be knocked at only by TCP. In an outage such knocks take turns, and with some sizes of network the name's round was never its turn. With hundreds of relays a pass took over half an hour.

**Fix.** The name is out of that list. Once the guards are silent, each round knocks at one source of the map besides two strangers: the worker's guards of the other duty, and then the name, in turn. A knock at the name waits for no turn.
After the first six strangers of the wanted duty, those of both duties are mixed, so a `fetch` that starts afresh no longer meets only one duty.

**Cost.** One more knock in each such round, and a DNS look-up in every fourth.

**Tests.** `reaching::returns::the_name_is_called_…` in the simulator, with 18 and 240 relays.
