# N4265: the first sync after an upgrade and a loss never ended

Status: fixed

- **Found by** a tester (a model). [The one read of the list](../decisions/device/a-name-is-written-once.md) after an upgrade caused it.
- **Cause:** That read ends a wait, and woke only the queues that hold messages. A lost notice that goes again has a queue too, and no message.
- **Fix:** It wakes every queue.
- **Test:** `regressions/device/first_sync_after_upgrade_and_loss_hangs`.
