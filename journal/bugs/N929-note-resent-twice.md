# N929: a note to oneself was shown twice by a second device that sent it again

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** The device had fetched it first.

**Cause.** The received half was stored as unread before there was a sent one, and the page lists unread ones.

**Fix.** Sending it marks that half as read.

**Tests.** `a_note_to_oneself_is_once_in_its_thread_whichever_half_comes_first`, and `regressions/device/note_resent_twice`.
