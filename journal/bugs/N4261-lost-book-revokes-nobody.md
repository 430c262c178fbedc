# N4261: a book that had been lost counted as one that had revoked nobody

Status: fixed

**Found by** a tester (a model), who burnt the only swarm and posted before the registrar had connected. The revoked device read the post.

**Cause and fix.** See [the poster shuts people out](../decisions/groups/who-is-out.md#a-book-that-has-been-lost).

**Cost.** After a loss that takes the book's mirrors too, posts that need the book wait for the registrar. A revocation takes one more read of the book.

**Test.** `who_is_out::a_book_that_has_been_lost_or_has_gone_back_…`.
