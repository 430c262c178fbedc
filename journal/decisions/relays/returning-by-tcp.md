# A follower on TCP or in a browser passes a crowd (N4221)

## The problem

By TCP or from a browser, a worker could say that it was returning only in its hello. Until then it stood in [line](appointments.md) with the crowd's handshakes.
Reading the code showed two more waits in that line. A browser's knock by TCP waited for a turn, so the browser could not even find its other guard. So did each further connection of a link whose flows are cut.

## Options

| | |
|---|---|
| Serve the newest handshake first | A follower then waits only for later arrivals. While those come faster than the guard serves them, it may wait for all of them. Not built |
| A mark in TLS's random bytes | It would be invisible, but rustls offers no way to set them, short of replacing its source of randomness. Not built |
| **The order of the two cipher suites** | Browsers use both orders. An observer learns that the worker had a link a moment ago, which it has seen |
| A knock that vouches for the browser's address | It would keep WebTransport, and save about three round trips. It needs a table of addresses, and a crowd behind one NAT shares the favour. Not built |
| **ICE's name for the guard, and a race** | A page chooses that name, and nothing in WebTransport's first packets. The follower may end on WebRTC, which idles at 21 kB a minute and not 7, until its next dial |

## Results

`guards_are_crowded` in the carriers' checks first holds four real browsers in line, and then kills their guard. The other guard has 900 handshakes waiting, and is stopped for 250 ms of every 290.
Each cell is the seconds from a text's saving, just after the death, until the browser had it. They are single runs on a busy machine, with a round trip of 50 ms.

| | Chromium, WebTransport | Chromium, UDP blocked | Firefox, WebTransport | Firefox, UDP blocked |
|---|---|---|---|---|
| no crowd, two runs | 4.5; 4.6 | 5.4; 5.4 | 4.8; 4.8 | **8.0; 8.0** |
| the crowd, before | over 20 | over 20 | over 20 | over 20 |
| the crowd, three runs | 5.9 to 6.8 | 6.8 to 7.1 | 6.8 to 7.4 | 9.7 to 10.0 |

The crowd now adds about 2 s, which is eight round trips to a guard that answers 250 ms late. Four of the seconds are the silence before any follower doubts its guard.
Firefox without UDP is late even with no crowd, which is [N4340](../../bugs/N4340-firefox-without-udp-leaves-a-dead-guard-late.md). In the simulator a native follower on TCP has its text within 5 s in all twelve phases.

## A wrong guess

That WebRTC was slow because each handshake waits 3 s for an unanswered one. Half a second, for the 3 s after a returning reader's first dial, changed no figure, and was dropped.
Chromium hides a connection's end from the page and dials again by itself, so even a killed guard dies silently there.
