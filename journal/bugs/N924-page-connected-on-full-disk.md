# N924: on a full disk the page said "Connected", and got nothing

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** An urgent message was saved, and 30 s later the page had no word of it or of the disk.

**Cause.** The page asked only whether there was a link.

**Fix.** It shows whatever `Client::check_health` gives.

**Tests.** `browser/troubles.test.js`, by way of N925, and `regressions/device/page_connected_on_full_disk`.
