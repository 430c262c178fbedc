# After an outage, the web app waited a minute to send

Status: fixed

**Found by** a tester (a model), who restarted a network and waited 45 s for a text. The command took 0.5 s.

**Cause.** The engine was suspected, and was innocent. A trace of the page's lines showed that a refused WebTransport handshake took 17 ms at first, and then 120, 165, 358, 802 and 2,353 ms.
Chromium holds each handshake of a page back by 10 ms, doubled for each that has failed in five minutes, up to a minute. A few outages of the phone's own link do the same as a restart.
One link could get through while the other duty's waited, so the page said "Connected".

**Fix.** After five failures in that time, a dial knocks first, and a failed knock costs nothing. WebRTC begins at once meanwhile, so a network that drops knocks still gets a link.
A dial whose WebTransport was refused also tries it again when the guard answers a knock. Before, it stayed on WebRTC, which never learns of a refusal.

Seconds from a restart of nine nodes until a text is saved, for four outages in a row in one tab. Each is one run, at a load average of 60 to 400 on 32 cores.

| outage | 1 s | 20 s | 5 s | 60 s |
|---|---:|---:|---:|---:|
| before | 5.5 | 2.0 | 8.0 | over 90 |
| after | 2.9 | 4.5 | 1.0 | 5.0 |

What is left is the browser's own pace of repeating a knock, which is up to 4 s.

**Tests.** `an_outage_fails_few_sessions_and_one_begins_as_soon_as_a_knock_is_answered` and `a_dial_tries_a_guard_that_has_restarted_once_more` in `swarmpost-carriers`.
