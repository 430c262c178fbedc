# A few large records kept new groups out of a shard for 400 days

Status: partly fixed

**Known** from the documents' caveats. In the member's test model, six records of 12 MB took a shard's room. Every new group then got `RecordFull` until their leases ran out, even with the pass revoked.

**Cause.** The room went to whoever came first, and an acknowledged record is never evicted.

**Fix.** A full shard has 32 MiB more, which its leader hands out by time: a minute for each 4 KiB at first, and more as it is used. A flood needs longer than a lease to use it all, so small groups can be made again once the flood stops.
Keeping a part of the room for small records would not do, since 5,000 small ones take it in seconds.

**Cost.** A shard's snapshot may be 32 MiB larger. No format changed.

**Left.** While the flood lasts it competes for that room. After it, a large record waits for hours, and smaller ones go first.
A flat wait of a few minutes, whatever the size, was tried, and the test's large group was still refused.
No rule can serve it much sooner. A flood's record looks like it, and none that was acknowledged may go for 400 days. So whatever hands out room for one such record in ten minutes has given the flood all 32 MiB within days.

**Tests.** `records::a_shard_that_a_flood_has_filled_…`, which failed without the fix. `open_k32_a_large_group_…` is expected to fail.
