# A book that is written back

## Problem

When a loss takes the book with its mirrors, any of the registrar's devices writes back what it knows. It may be a spare, or restored from a backup. It then [forgot who had enrolled](../../bugs/N6026-revocation-after-a-loss-leaves-its-person-reading.md), and [undid revocations](../../bugs/N6027-spare-registrar-undoes-revocations.md).
The directory still had every lock. But a lock is found only by its address, and the device lacked the addresses.

## Options

These were weighed by reasoning.

| option | verdict |
|---|---|
| Call the book whole only on a person's word | At the spare, they know no more than it does |
| Let colleagues put their copies of the book back | The spare has usually begun another line by then, and only the registrar can merge the two. Nobody may have fetched the revocation |
| Replace every unused invite after a loss | Safe, but thousands of printed invites would die with each loss |
| A lock for each invite from its first use | It would also stop a second use. But it doubles the writes of every enrolment, and the directory's deposits |
| **A lock for an invite once there is a ruling on it** | Built. The registrar can derive its address from the ID alone |
| **Whoever has an address reads its lock** | Built. A group's members have the addresses that matter to their posts |
| **Rows in the backup** | Built. They wait until the book has answered, since an old row could put a reinstated person out |

Members must know that a book was written back, even long afterwards. So the registrar's mark now stays in every later record.

No rule can tell a registrar that nobody used an invite before the loss. It says so for 30 days, which is twice the usual retention. Saying so for good would make every later revocation of an invite fail.
