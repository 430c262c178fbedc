# N2403: mail after a second sign-out was printed as a thief's

Status: fixed

**Found by** the tester of the core (a model).

**How it showed.** A reader who knew of the first sign-out got a letter under the next key, while its sender's swarm was paused. It was printed as `signed_out`.

**Cause.** N1832's fix had the lock read for such a letter. But `unchecked` also needed the lock's dates to be behind, and those of the first sign-out were not.

**Fix.** A letter under an unknown key is `unchecked` until a read of the lock that began after it has been answered.

**Cost.** A thief who makes a key up is `unchecked` for that long too, which lends no name.

**Tests.** `regressions/known/later_mail_called_signed_out`.
