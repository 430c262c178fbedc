# One flood of sends took all of a guard's, a member's or a leader's queue

Status: fixed

**Known** from the documents' caveats. In the test models, eight links filled a guard's 64 MiB for unanswered onions. A flood to one mailbox made its member, and its shard's leader, answer `Busy` to a text for any other.

**Cause.** Each queue had a bound, and no share.

**Fix.** At a guard, a link may hold a quarter of what is left free. At a member, a mailbox may hold as much as is left free. A leader whose backlog is for fewer than 64 mailboxes still takes a small request for any other.
Letting every idle mailbox pass would have switched push-back off under an honest overload, where each request is for another mailbox.

**Cost.** One link has at most 13 MiB unanswered, and one mailbox 16 MiB at a member. A shard pushes back at 6 MiB uncommitted, where it was 8. Speed was not measured.
A flood over many links and mailboxes still gets a share for each: see [what is open](K32-one-device-passes-for-many.md).

**Tests.** `a_few_links_cannot_take_all_…` in the relay, and the two `floods::a_flood_to_one_mailbox_…` in the member. All failed without the fix.
