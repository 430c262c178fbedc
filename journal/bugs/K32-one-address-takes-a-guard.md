# One address could take all of a guard's links and buffers

Status: fixed

**Known** from the documents' caveats, for links. A developer (a model) found the other two while listing what one device can do. In the test models:

- 50,000 idle links kept every newcomer off a guard.
- Unfinished onions on 128 links had every link closed that sent a file.
- Unread replies on 3,400 links had the guard close an honest download, since that had the most waiting.

**Cause.** Room was shared by link, and links cost nothing. Addresses do cost something, and a guard sees them anyway.

**Fix.** A link's number now starts with a salted hash of its address, or of its IPv6 /48, so the relay's logic learns which links belong together and nothing more.
A full guard closes the newest link of the address that has the most, unless the newcomer's would then have more. Dialling again wins nothing back. Unread replies cost the address that has the most.
When unfinished onions have used their room, 256 addresses may each still have one upload under way.

With one link from each of 50,000 addresses, a read guard still kept every newcomer out for good. Now a newcomer whose address has none takes the place of the oldest read link. It keeps that until 50,000 others have been let in.
At a guard that is honestly full, it is then the oldest follower who moves, and not the newcomer. `a_read_guard_that_is_full_…` was expected to fail, and now passes.

A fixed most for each address was rejected: a carrier's NAT or a proxy can have thousands of honest workers behind it.

**Cost.** None until a guard is full, and then up to 64 MiB more. Workers behind the busiest address give way first. Speed was not measured.

**Tests.** `one_address_cannot_take_…` and `unread_replies_on_many_links_…` in the relay, and `one_address_that_leaves_onions_unfinished_…` in `swarmpost-net`. All failed without the fix.
`the_relay_is_told_which_links_…` checks the grouping on real sockets. No test fills a real guard.
