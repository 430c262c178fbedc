# Word of a sign-out expired while the admin was away

Status: fixed

**Found by** the tester of groups (a model). The admin came back after the retention, and the signed-out device went on reading.

**Cause.** Only the notice made an admin read a member's lock, and nothing repeated it.

**Fix.** A device whose own mail has expired unread reads the lock of each member of the groups that it administers. Posts and records of a group of up to 200 wait for that, for at most six fetches of the record, as records did for a leaver's lock.
The first version kept one count of expired mail for the device, which missed a group whose record promotes the worker afterwards. Each group now has its own.
A weekly repeat by the member was weighed. It leaves the thief in for another week, and for good if the member stays offline.

**Cost.** One request for each member, each time that an admin misses mail. That is thousands for a large group, which was not measured, and whose posts do not wait. An admin's posts now also wait for a leaver's lock.

**Contacts** who missed the notice showed the thief's mail under the owner's name. Such a device now reads a contact's lock at their first letter after mail has expired. That costs one request for each contact who writes.
The first version looked only as each letter came, and its test failed: the letter is taken before the expiry is counted. It now looks again at the mailbox's end.
Reading all contacts' locks at once was rejected, since the burst would show nodes who belongs together. The test is `shut_out::a_contact_whose_word_…` in the simulator's `staff` tests.

**Test.** `groups/expired_word_keeps_thief_in_group`, on real processes.
