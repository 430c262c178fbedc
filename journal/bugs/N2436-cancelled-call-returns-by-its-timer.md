# N2436: under a timer, a cancelled call became the latest again

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** Once a cancelled order's text had disappeared, `board` showed that call, with everybody silent, in place of the live one.

**Cause.** N2420's fix asked the post whether it was cancelled, and the timer had erased the post.

**Fix.** That of [N2424](N2424-deleting-a-reminder-erases-the-board.md): a call whose posts were all cancelled goes with the last of them.

**Cost.** None.

**Test.** `groups/cancelled_call_returns_by_its_timer`.
