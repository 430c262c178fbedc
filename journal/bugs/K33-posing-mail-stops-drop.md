# Mail that posed as a later release's kept an owner from emptying their mailbox

Status: fixed

**Known** from the documents' caveats: past 4,096 heads that claim a newer format, a drop stopped until they expired. Reading the code for the fix showed that one such head with a part did the same.
`drop` then exited with 0 and advised a `sync`, which could not help.

**Cause.** A drop never passes mail that the device lacks. The owner can `delete` a file that is in the way, but an unopened head has no row.

**Fix.** `drop --unopened`, or `Tx::give_up_unopened`, gives up those that are not whole on the device, and counts them as unreadable. A plain drop that stops at one exits with 3 and says so.
It has to be the owner's word: this release cannot tell such a head from real mail, and dropping it unasked could lose that.

**Cost.** None. A stranger can still fill a mailbox again, until the pass is revoked.

**Test.** `an_owner_can_empty_a_mailbox_of_mail_that_poses_…` in `swarmpost-mail` shows both stops and their end. No forged head was sent through real processes.
