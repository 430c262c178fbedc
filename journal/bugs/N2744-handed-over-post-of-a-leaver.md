# N2744: a handed-over post is never shown if its author has since left

Status: fixed

**Found by** the tester of the operator's tools (a model). A storage node returned after a loss and handed three saved posts over. Their authors had been removed meanwhile, and no reader showed any.

**Cause.** A reader passes over a post that was stored after its author's removal. Since N2400's fix, a handed-over post is stored under the record then in force.

**Fix.** Its tag says that it was handed over, and so does the page that brings it. The reader then checks only that its author held the key. It also keeps its first date, which mends part of [K51](K51-earlier-mail-loses-its-name.md).
Logging it under its first record was weighed, but the search for turns needs those numbers to rise.
The date was first put inside the parcel, on the wrong guess that no release sends one. That broke hand-overs with 0.5.0 (N2805).

**Cost.** Such a tag has 14 random bits, not 20. One post in 64 that an earlier release stored passes for handed over, and skips that check. Readers on 0.5.0 still miss these posts.

**Test.** `mirrors::a_post_that_is_handed_over_is_shown_…`, which failed without the fix.
