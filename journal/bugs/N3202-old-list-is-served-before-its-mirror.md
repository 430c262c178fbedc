# N3202: after `accept-loss`, an old list was served before its mirror had answered

Status: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** Laptops moved a name. One swarm came back on older backups, and its loss was accepted while its mirrors' swarm was paused. Phones read the old lists, and 8 and 5 of 12 messages went to the name's former owner.

**Cause.** Only a mailbox with a lock or no record waited for the mirrors. Any other record was taken for a group's, whose members catch a fork by vouching. Nothing does that for a list or the staff's book.

**Fix.** After a shard's own loss, every record that is not known to be whole waits as a lock does. A node cannot tell a list from a group's record.

**Cost.** Such a group cannot be read or changed while a mirror's swarm or a signer is down, until that is declared lost. People's mailboxes in the shard already waited so.

**Tests.** `a_survivors_old_record_is_neither_read_nor_changed_until_its_mirror_has_answered`, which failed before. The tester's script takes 80 s, and is not kept.
