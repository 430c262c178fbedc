# N6108: a backup on exFAT was said to lack keys that it had

Status: fixed

**Found by** the tester of field conditions (a model).

**How it showed.** `fleet backup` onto a stick exited with 6, and named every key as missing.

**Cause.** It read the copies as a node reads its key, which refuses a file that others can read. exFAT keeps no permissions.

**Fix.** The check compares the keys whatever their permissions are, and says to run `chmod 600` on those that are copied back.

**Cost.** None.

**Test.** `trials/operator/backup_is_read_as_a_restore_would`, which sets the permissions that exFAT shows.
