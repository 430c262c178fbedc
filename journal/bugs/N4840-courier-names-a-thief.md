# N4840: by courier, a signed-out device's mail bore its owner's name

Status: fixed, and never released

**Found** by [pairing the courier with a sign-out](../checks/courier-and-inventory.md). A contact signed a stolen device out, and the thief then wrote to a worker in camp.
`courier open` printed that under the contact's name with no mark, though the notice of the sign-out came earlier in the same file. On a link, `fetch` marked it.

**Cause.** The notice only has the sender's lock read. On a link that takes a round trip, and `fetch` holds its lines meanwhile. By courier it takes until the next trip.
A revocation, or a sign-out that the book tells of, was already `unchecked` for that week.

**Fix.** On a device that has used a courier, the notice makes all that its sender has saved since the mailbox was last complete `unchecked`, until the lock has been read.

Doubting everybody whose lock is being read would have needed no state. But locks are also read after any mail has expired and for timers, so true mail would have lost its name on most trips.

**Cost.** The owner's own new mail has no name for one trip too. Nothing but the lock can tell it from a thief's, who can endorse with any key.

**Test.** `courier::untold::mail_from_a_contact_who_has_signed_out_…`.
