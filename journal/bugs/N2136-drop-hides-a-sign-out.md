# N2136: a drop kept word of a sign-out from the reader's other device

Status: fixed

- **Found by:** the tester of clients (a model).
- **How it showed:** That device showed the signed-out device's mail under its owner's name.
- **Cause:** The word was only a notice in the mailbox.
- **Fix:** A device that reads a new move in a lock tells the others by a copy. They treat it as the notice, and read the lock themselves, since a thief can write copies.
- **Test:** `a_device_hears_of_a_contacts_sign_out_though_…`.
- **Cost, and what is left:** The copy goes with the next beat, which `drop` does not wait for. A device that is restored later does not get it.
