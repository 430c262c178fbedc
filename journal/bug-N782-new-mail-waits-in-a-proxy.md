# N782: behind a proxy with a deep buffer, new mail waits for a file

Status: open

**Found by** the fixer of the chat page (a model), from a tester's lead that new mail had waited 20 s.

**How it showed.** An HTTP proxy takes all that the guard sends, and passes on 50 kB a second. While an 8 MB file is fetched, each new text takes 30 s to reach the page, three times of three, and the same on 0.3.0. Nothing is lost.
Where a router holds the same buffer, it takes under 1 s over UDP and 2 s over TCP.

**Cause.** The proxy acknowledges at once, so the guard sees a fast link and sends all that has been asked for. The device asks for about 1 MiB of parts ahead, however slow its link is. That lies in the proxy, where no priority can reorder it.

**Not fixed.** No fix was tried. `JOB_BYTES` and `lead_bytes` in the engine's `downloads.rs` would have to shrink with the measured rate. That adds requests on every slow link, and has to be measured there first.

**Test**, expected to fail: "open, N782", in `browser/links.test.js`.
