# N782: behind a proxy with a deep buffer, new mail waits for a file

Status: fixed

**Found by** a developer working on the chat page (a model), from a tester's lead that new mail had waited 20 s.

**How it showed.** An HTTP proxy takes all that the guard sends, and passes on 50 kB a second. While an 8 MB file is fetched, each new text takes 30 s to reach the page, three times of three, and the same on 0.3.0. Nothing is lost.
Where a router holds the same buffer, it takes under 1 s over UDP and 2 s over TCP.

**Cause.** The proxy acknowledges at once, so the guard sees a fast link and sends all that has been asked for. The device asks for about 1 MiB of parts ahead, however slow its link is. That lies in the proxy, where no priority can reorder it.

**Fix.** Over TCP a device asks ahead only for as much as has come in the last 1.5 s and a round trip, and for two parts at least. That doubles until the link is full.
The transport's measure of the rate would not do: it needs a quarter of a second of full packets, which small requests on a fast link never bring.

**Cost.** Over TCP a download takes a few round trips to reach full speed, and a slow one makes a request for each part or two, which is up to 3% more bytes.
A text can still wait for two parts, which is over 5 s behind a proxy that passes under 13 kB a second.

**Tests.** `new_mail_does_not_wait_for_a_file_that_a_proxy_holds_…` in the simulator's `reaching::stalls`, and "behind a proxy with a deep buffer" in `browser/links.test.js`.
