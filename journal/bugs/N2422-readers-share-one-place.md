# N2422: a timer erased mail that one of two readers never got

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** Of two programs that began at one token, the slower missed a timed message. With two that began at `start`, no timed mail disappeared for 14 days.

**Cause.** [N1824](N1824-timer-erases-a-readers-mail.md)'s fix guessed by its place which nameless reader had come back.

**Fix.** A token that `--after` prints names its reader. `start`, a plain `fetch`'s token, and a token that is behind its reader's place each begin a new one. Earlier tokens still work.

**Cost.** Two readers' tokens for one message differ. A program that polls with a nameless token, and gets no mail, leaves a reader behind that holds timed mail for up to 14 days: it cannot be told from a second program. For the same reason, two programs that share a named token count as one until they part.

**Tests.** `readers_that_begin_at_one_token_are_each_waited_for_and_no_longer`.
