# How a browser reaches its guard

**The problem.** Workers carry phones, and a page may open neither a UDP socket nor TLS with a raw key. A gateway would see the address and the times of both reads and sends, which no guard does.
[The protocol](../../../docs/protocol/browsers.md) has the result.

## Which carriers

| | for | against | |
|---|---|---|---|
| WebSocket | everywhere | an authority's certificate on each guard, and a right clock on each phone | no |
| WebTransport | the guard's own lanes and controller; a stream for each onion | UDP; clocks within six days | first |
| WebRTC over TCP | no UDP, clock or authority | five round trips; three more parsers | second |

## How the guard is known

- *Its Ed25519 key in the certificate.* Browsers offer no such signature in their hello.
- *One public key for all guards, and a second handshake inside.* Pages get no exporter to bind the two, so all bytes would be encrypted twice, after one more round trip.
- *Hashes in the map.* They last two weeks. A worker who is away for longer could not fetch the map that has the new ones.
- **A P-256 key in the map, and certificates that are computed from it.** It costs 35 bytes a guard in a whole map, native workers' too, and 206 in an invite of six guards. No update repeats it. The simulator's relays publish none, so its first maps are that much smaller.

The key goes by report, and not on the card, so an upgraded guard needs no new admission. It is sent only while the map lacks it: an idle node does nothing more.

## One session for both clients

The first prototype framed and ordered in JavaScript, and so would have missed each later change. Now the frames, the outbox, the slices and the session are a crate without I/O, and the scripts only move bytes.

A page sees no acknowledgment and no pulse beside QUIC, so a slow upload would look like a dead guard. For a browser, pulses are datagrams, and come every 250 ms while an upload moves.

The guard parses no HTTP/3. A library for it would have brought a URL parser and its Unicode tables, to encode two constants.

## DTLS and SCTP without a WebRTC stack

The prototype used `str0m`, which does not expose SCTP's timers. Their least is 1 s, and on a satellite one loss stalls TCP for about that long, so SCTP would send its whole window again. That is reasoned, and was not measured.
The guard now uses the three libraries under it, with no timer that resends. It takes the next 4 KiB only once the last has left SCTP and the socket, so priorities hold.

libFuzzer ran 198,000 sessions in 7 minutes, with damage beneath the checksum and the encryption, and found nothing. That is little, so a panic there is caught too.

## The collapse on a thin link

Knocks were first WebRTC's opening, and every dial began at once. All checks passed. Then one catch-up on `edge` never ended: 5 MB went up in 200 s, on dozens of connections.

Chromium repeats ICE's request every 48 ms until it is answered, even over TCP: 2 kB a second, of the link's 7.5. The engine had learnt a round trip of 10 ms at home, saw no answer, and knocked and dialled more.

Handshakes now take turns, and a knock by UDP is one STUN request of 20 bytes. The two went in together. With UDP blocked, on 40 kbit/s up and a round trip of 0.8 s, a text had not come after 60 s; now it does, for under 100 kB up.

## Figures

`measure.py`: Chromium 156 on a busy server, with its store in memory. Medians of five, from going online until all texts are delivered.

| link, and texts that wait | native, QUIC | WebTransport | native, TCP | WebRTC |
|---|---|---|---|---|
| `geo`, 2,500 | 15.1 s, 865 kB | 19.2 s, 1,032 kB | 18.0 s, 875 kB | 31.7 s, 954 kB |
| `edge`, 1,000 | 24.9 s, 362 kB | 28.2 s, 399 kB | 27.1 s, 370 kB | 37.6 s, 424 kB |

The targets were 1.5 times native, and twice TCP and 5 s. Files, the newest 50 and `awful` were not measured.

A follower's idle minute costs 7.1 kB by WebTransport and 20.9 kB by WebRTC, against about 0.7 kB natively, by [40 kB an hour](followers.md). The likely causes are the browser's acknowledgments and keep-alives, and ICE's checks every 2.5 s, which a page cannot turn off.

**A wrong guess.** Native QUIC first took 35 s on `geo`, twice TCP, and the browser seemed to beat it. The controller was blamed. The cause was the test's NAT: the kernel spoilt the checksums of 102 packets in 746. Without it, native QUIC takes 15 s.
Whether a guard behind a container's NAT suffers the same is not known.

## Not done

- A page does not measure its link's rate, so the engine uses its defaults, and the guard searches from ten packets.
- The guard as DTLS's client would save a round trip, and would make it parse a stranger's certificate.
- Safari, phones and IPv6 were not tried.
