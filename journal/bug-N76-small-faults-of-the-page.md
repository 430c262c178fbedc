# N76: small faults of the chat page

Status: partly fixed

**Found by** the tester of the chat page (a model), in Chromium.

| how it showed | state |
|---|---|
| Quotes in a file's name became `%22` | Fixed: the name goes in a field of its own. The test of what was not sent covers it |
| A video with no location was said to have one | Changed: the page uses the commands' words for what cannot be read. Not tested |
| Times lacked their date after midnight | Changed: a new day redraws them. Not tested |
| A double click added a member twice, or opened Delete after Cancel | Changed: the box empties at once, and a second click is ignored. Tested only for Discard |
| Posts to a closed group said "Trying again" | Changed. Not tested |
| Delete could not be reached by touch; at 360 px names broke in mid-word | Changed in the style sheet. Not tested |
| A note to oneself shows twice | Open: the sent row and the received row are both in the conversation |
| A deleted text stays in the list's preview; a removed member's details still list "You"; the focus is lost after an action | Open, not traced |

**Test.** `regressions/device/note_to_oneself_twice` is expected to fail.
