# A new worker tries corrections, replies, receipts, voice, languages and the courier

A tester (a model) who wrote none of this code followed the field guide in Chromium, on a touch screen of 360 by 640 pixels, against real nodes on one machine. The programs were debug builds from `6c44fb77`, and later had this check's first fixes.
The tester drove the browser by script and looked at the screenshots. No phone was used, the microphone was Chromium's fake one, and no speaker judged a translation.

## The walk

One walk has ten steps:

1. Join by a personal invite.
2. Find a colleague by name.
3. Correct a message, see "Delivered", and withdraw the message.
4. Press "Got it", tap a link, reply, and follow the quote.
5. Record, send and play voice notes.
6. Read a group in which a name has 92 characters of two scripts.
7. Answer a roll call, which is then closed.
8. Call the roll, and close it from the board.
9. Make a courier's trip with the network down, as the worker and as the driver.
10. See "Expired, not confirmed", and send again.

| Shell | Languages | Steps done |
|---|---|---|
| `swarmpost ui` | English, Arabic, French, Swahili | all |
| The web app | English, Arabic, Spanish, Ukrainian | all |
| The web app | Haitian Creole | all but the closing in step 8 |

That miss was a tap on **Board** that opened nothing. Beside redraws, Playwright's `tap` lost 6 of 50, each of which reached the page as a second tap, which the page ignores on purpose. Playwright tries again when its button has been drawn anew. Taps by coordinates lost none of 50.

## What broke

Each has a browser test that failed before its fix.

| What the worker saw | Cause, and fix |
|---|---|
| "What needs me" gave a corrected or closed order's words as urgent mail. | [N5040](../bugs/N5040-old-order-needs-you.md) |
| Closing the web app's tab left "safe" unsent. | [N4037](../bugs/N4037-safe-outlasts-a-visit.md) |
| A closed call's board was in English, and so was an urgent voice note in "What needs me". | The core's words were shown as a user's. They are now translated. |
| In French and Spanish, a packed file's **Save** was below the screen. | A line that came a moment later pushed it down. The page scrolls again. |
| **Write it again** lost a reply's quote, and made a plain message of a correction. | The quote is kept, and a cancelled correction no longer has the button. |
| In Arabic, a quoted name's marks ran from left to right, which showed when the name wrapped. | A pattern with no letter, such as `«{name}»`, has no direction inside another sentence. The four such patterns now begin with a right-to-left mark. |
| A revoked colleague's long name ran off the screen. | Its tag is cut short. |
| The staff list's **Done** was below all its people. | It is now at the top. |
| In Ukrainian, the board broke "need help" in the middle of a word. | Its columns now fit their words. |

The fixes add 245 bytes of scripts and styles to the web app's first load.

## Where the guide misled

- It promised "Expired, not confirmed" for any expired message. That appears only on urgent mail, or once a later message has been delivered. Plain mail to somebody who never writes back stays "Saved".
- It did not say that a correction keeps a voice note's old words, or that a laptop shows **Reply** and **Change** only under the pointer.
- A sentence about making room was cut in two by another, and most tasks were given only as commands, which a phone lacks.

`docs/worker` went from 5,900 words to 3,200. The rare cases moved to `docs/reference`.

## What held in pairs

Each ran once, by commands or on the Arabic page.

- **The courier.** A withdrawal that was carried before its message hid the words when they came. A withdrawal after packing followed on the next trip. Corrections, "Got it", a spoken reply and a call for help to a closed roll call all travelled.
- **A second device.** Either device corrected and withdrew the other's message, and both showed "Delivered" and the reader's "Got it".
- **A timer.** A quote and a correction went with their message, although the timer had been turned off since.
- **A revocation.** The revoked device's correction, withdrawal and "Got it" changed nothing.
- **A withdrawal** stopped a voice note that was playing, and closed a photo that was open. A reply that was being written to a corrected message said that those words no longer stood.
- **A backup** kept corrections, quotes and receipts.
- **`network new-history`** repeated nothing. No mail was really lost in that trial, so it says little about a swarm's loss.

## Left as it is

- A device that is restored from a backup does not know of a later withdrawal. It shows the message as standing, and lets its owner correct it. The reader goes on seeing it as withdrawn, and the sender is not told.
- "Got it" on one device is not shown on the reader's other device.
- The dialog for a correction keeps the words in its box if the message disappears meanwhile, until the dialog is closed.
- A revoked device's withdrawal shows as an empty message with a warning, and the page offers to add that address to the contacts.
- In Arabic text, a telephone number with spaces is laid out group by group from the right, as Unicode requires. A sentence that ends in "p. m." has two full stops in Spanish.
- In Swahili, "Change" and "Withdraw" differ by one letter (Badilisha and Batilisha). A speaker should judge that.
