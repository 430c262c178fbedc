# N12: `sync` exited 0 with a refused message unsaved

Status: fixed

**Found by** the tester of the device (a model).

**How it showed.** With the page open on the home, 50 of 185 syncs exited 0 while a message waited for a full mailbox.

**Cause.** `sync` counted refused and unknown messages. While the other process tried a refused one again, it was neither. The state was defined in four places.

**Fix.** One SQL expression gives a row's stage, and every state and count comes from it. `sync` waits for a moment at which nothing is queued or being tried, and takes its exit code from that one view.

**Cost.** `sync` may wait for one more answer.

**Tests.** `sync_does_not_succeed_while_another_process_tries_a_refused_message_again`, and `regressions/device/sync_ok_with_unsaved`.
