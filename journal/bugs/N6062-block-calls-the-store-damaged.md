# N6062: a block in mid catch-up called a sound store damaged

Status: fixed

**Found by** the tester of letters (a model).

**How it showed.** While a backlog was partly fetched, `contact block` and `contact unblock` exited with 1 and advised a repair, which found nothing.

**Cause.** The store returned a page that was kept ahead as whatever type its caller named. The code for blocks named a type that the pages no longer had, and no test blocked anybody in a catch-up.

**Fix.** The store has one type for those pages, `KeptPage`, so the mistake cannot compile. [N6061](N6061-block-loses-half-a-backlog.md) replaces the logic behind that read, which had never run.

**Test.** `tests::blocks` in `swarmpost-mail`.
