# Catch-up and the worker's link

- [Catch-up: keeping a slow link full](catch-up.md)
- [Newest first](newest-first.md)
- [Urgent mail first, without telling the swarm](urgent-first.md)
- [A backlog on a branch, and frames that the worker picks](branches.md)
- [The first seconds of a catch-up](first-seconds.md)
- [Live mail during a catch-up, and the tails of its first seconds](live-mail-and-tails.md)
- [A catch-up's way up](thin-way-up.md)
- [What a waking worker asks for, and in which order](order-of-reads.md)
- [The first seconds of a link, and its queue](first-seconds-of-a-link.md)
- [Filling a bad link without burying small messages](congestion-control.md)
- [Links that police, reorder, throttle or cut](hostile-links.md)
- [The tails of bad links](tails-of-bad-links.md)
- [Driving QUIC ourselves, and simulating the real transport](real-transport.md)
- [Tests that judged luck](limits-and-luck.md)
- [What an hour of outages costs](an-hour-of-outages.md)
- [Telling a dead guard from a bad link](failure-detector.md)
- [One budget for failure, and knocks before dials](knocks-and-budget.md)
- [Leaving a guard that is cut off or slow](hampered-guards.md)
- [One state and one probe for each obstacle](obstacles.md)
- [One trip for a send, while the relays give the all-clear](one-trip-sends.md)
- [Retries: who repeats a lost request, and when](retries.md)
- [Followers: noticing a dead hop in five seconds, on 40 kB an hour](followers.md)
- [What TCP hides: uploads without acknowledgments, and back-off after a partition](silent-tcp.md)
- [Sends: what an answer may promise](sends.md)
- [Compression: each message alone](compression.md)
- [Photos: fewer pixels, a better encoder, and a preview](photos.md)
- [Sketches: every photo legible before any is finished](sketches.md)
- [Sketches before reports, and what was not shipped for the tails](reports-and-tails.md)
- [Two leaks taken back, and the ends of a catch-up](ends-and-blocks.md)
- [What the slowest workers wait for](what-the-slowest-wait-for.md)
- [How a browser reaches its guard](browser-carriers.md)
