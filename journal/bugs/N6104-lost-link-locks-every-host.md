# N6104: a link that was lost in an upload locked every host for two hours

Status: fixed

**Found by** the tester of field conditions (a model).

**How it showed.** The operator's machine changed its address while the program was being sent. Every later command hung in its survey.

**Cause.** Each step took the host's lock first, and then read its input. Only TCP's keepalive ends a login whose other end has vanished.

**Fix.** A step reads all its input first, and then takes the lock. An upload has a name of its own.

**Cost.** An abandoned upload holds its disk space until its login ends.

**Test.** `trials/field/lost_link_locks_every_host`, on real hosts.
