# N31: `flush` returned without trying a refused invitation

Status: fixed

**Found by** the tester of the library (a model).

**How it showed.** The mailbox had been emptied, and `flush` returned at once with the invitation still owed.

**Cause.** It asked for another try of the outbox alone.

**Fix.** It hurries the work for groups too, as `fetch` does.

**Cost.** None.

**Tests.** `flush_tries_a_refused_invitation_again`, and `requests::a_flush_tries_…` in the simulator's tests of groups.
