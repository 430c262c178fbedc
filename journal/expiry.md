# Expiry: stamps after the fact

## Problem
Two wrong clocks must never shorten a message's life, parts must outlive their head, an idle shard must cost next to nothing, and
cursors must survive the deletion of every entry that mentioned their mailbox. These choices were reasoned, not measured against each other.

## Stamps
| option | why not, or why |
|---|---|
| A time in each message's entry | Every send would need three clocks. With only three voters heard, the third-lowest is the highest, so one fast clock could keep mail, and every segment after it, for years. |
| A stamp entry that covers the log before it | Chosen. A send never waits for a clock. When the voters disagree the stamp waits, which only lengthens life. A later, earlier-dated stamp corrects one that was too late. |

A stamp each minute would be 20,000 for each shard over 14 days, all in memory. The first version wrote one only every 1,024th of
the retention, 20 minutes. Two tests that jump the clocks showed the flaw: mail that is still unstamped when a swarm stops gets a fresh
14 days when it comes back. Stamps are now written within a minute and merged in memory. The price is that mail goes up to about 22
minutes late.

## Parts
Parts live a day longer, and a head is refused if its parts are a day old. With late stamps that is not enough: a head's stamp can
come any time after its parts'. So each head's entry names the log index of its oldest part, and the bulk lane never expires past the
oldest part of a live head. The day now only bounds how long a head can hold segments back.

A day's grace on a retention of minutes would keep the whole log for a day. The grace is capped at a fourteenth of the retention.

## The snapshot is newer than its index
A snapshot "as of the oldest live entry" would need each mailbox's counters at that past moment: either a second set of counters or a
scan of every segment before it is deleted. It holds today's counts of items gone instead. Those only rise, and each entry carries its
own number, so a member that replays the log over the snapshot skips what is already counted and ends in the same state.
(`a_member_that_joins_between_the_two_lanes_expiries_counts_alike`)
