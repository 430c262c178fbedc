# N6009: with about 200 long backlogs, a read guard threw connected followers out

Status: fixed

**Found by** the tester of storms (a model), with 300 followers on thin links and 2.9 MB of posts for each.

**How it showed.** The guard reached 512 MiB and sent about 60 workers away. All that it had fetched for them was fetched again.

**Cause.** A guard takes a whole branch at once, so that the member cannot see which frames are claimed. Nothing bounded that but the rule that is meant for readers who hoard.

**Fix.** A guard that holds a quarter of its room opens no branch, and at half it takes no more of any. What it has can still be claimed, and the reader asks the member for the rest, with credit. The same crowd then filled 289 MiB, and nobody was sent away.

**Cost.** Such a reader pays round trips, and its urgent mail does not pass its backlog.

**Test.** The relay's `full_links::a_crowds_branches_never_fill_a_guard_…`.
