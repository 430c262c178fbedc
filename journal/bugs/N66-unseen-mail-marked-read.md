# N66: the page marked mail as read that was never on screen

Status: fixed

**Found by** the tester of the chat page (a model), in Chromium.

**How it showed.** Opening a conversation cleared a whole backlog. So did mail that came while the reader had scrolled up or had a dialog open. A search stayed on after Enter, and hid other people's urgent mail.

**Cause.** Each load marked everything up to the last message. Only urgent messages had to be in view.

**Fix.** The rule for urgent messages now holds for all (`page/unread.js`): a message is read once it has been in view at two looks, 400 ms apart, with nothing over it.
A line counts the rest and leads to the first. Without "Mark all as read", which asks, a backlog of 2,500 could only be cleared by scrolling. Opening a conversation ends the search.

**Cost.** One small write for each screenful that is read.

**Tests.** "only what has been on screen is read" in `browser/reading.test.js`, and the test of the search. Both fail on 0.3.0.
The older test of urgent marks waited for the unread count to fall to 1, which only this bug brought about. It now checks that exactly one urgent message is left unread.
