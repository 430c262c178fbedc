# N934: a file that another device dropped does not come again under the same ID

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** A device is told to ask again for a file that the worker's other device fetched and dropped. Sent again under its `--id`, it is called saved, and stays lost on this device. Under a new ID it arrives.

**Cause.** A swarm remembers a dropped ID until it would have expired, so that a late retry does not fill the mailbox again. To it, a deliberate resend is such a retry.

**Fix.** When a person sends a saved file again, its head says so, and the swarm stores it again if it has been dropped. The leader renews its parts from its own log, so none is uploaded again.
A probe no longer vouches for a dropped file. A device that lacks the parts takes them up, as it does after an expiry, and any other hides the repeat.

**What failed first.** Storing every labelled file again needed no new request. But a retry after a lost acknowledgment would then have undone a drop. It was not landed.

**Cost.** A new kind of item in a request, which members must be upgraded to take. The resent file counts against the quota until the next drop.

**The rest (N1150).** The same tester showed that a sender's device with no record of the file was still told "saved", and so was one that packed it another way. Such a device takes its resend for a first try.
Now a device seals a labelled file's head to the same bytes each time. A swarm stores a dropped file again if the head's bytes differ. If the resend is under its printed ID, a reader who lost the file gives its row the new ID and parts.
Comparing the bytes alone would not have done, as each retry was sealed afresh.

**Its cost.** Whoever has the sender's key can test a guess at such a head, as its ID already allowed. A retry undoes a drop if its head has changed meanwhile, as when a post is sealed for a group's new record. Readers hide that repeat.

**What that left.** The resend was called saved, and the file stayed lost, if it was packed another way or the mailbox or the disks had no room. See also N1261.

Both were tried. A swarm stored a head whose ID differed only in the packing, and the file came. But a dropped long text then reached a newly restored device, which `a_second_device_is_told_whether_…` forbids, so that was undone. Refusing for want of room caused N1251, and then N1260.

**The last fix** replaced all of the above: a dropped file goes as [a new item that names its message](../decisions/device/deliveries.md).

**Tests.** `a_dropped_file_comes_once_…`, `a_retry_undoes_no_drop_…` and `regressions/device/resend_*`.
