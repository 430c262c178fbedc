# N6081: the Arabic app shows English, and banners crowd out the messages

Status: open

**Found by** a tester of the web app (a model).

**How it showed.** The Arabic app had "registrar" and "all-staff" in English, and "Roll call:" in a search's hit. On a screen of 360 by 560, banners left 64 px for messages and cut off the box's tools.

The same trials of the pages found smaller faults, which have not been checked again:

- "Got it" is shown as said while it still waits for a link.
- A long text opens for correction, and is refused only when it is sent.
- A reload while linking loses the invite, and leaves a device in the list.
- A board does not say that receipts can take ten minutes, and keeps saying that a reminder is queued.
- Adding a member needs the name's accents, and announces somebody who is already in the group.
- In a group of over 200, Find shows an outsider as a member.
- Reinstate does not ask first, and an import's preview stops at 50 lines without saying so.
- The focus jumps after Remove or Make poster, and the status page is too wide for a phone.

**Cause,** from reading. The two names are constants of the core, and the page prints them as they are. The layout has not been examined.

**Fix to try.** Translate the two names where they are drawn, since commands and scripts rely on them. Fold the banners together on a short screen, but keep an open order in sight. No fix has been tried.

**Test.** It has no script.
