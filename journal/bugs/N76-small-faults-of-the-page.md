# N76: small faults of the chat page

Status: fixed

**Found by** the tester of the chat page (a model), in Chromium.

| how it showed | cause and fix |
|---|---|
| Quotes in a file's name became `%22` | A form rewrites them. The name goes in a field of its own |
| A video with no location was said to have one | The page uses the commands' words for what cannot be read |
| Times lacked their date after midnight | A new day redraws them |
| A double click added a member twice, or opened Delete after Cancel | The box empties at once, and a second click is ignored |
| Posts to a closed group said "Trying again" | Those words are left out once the worker is out of the group |
| Delete could not be reached by touch; at 360 px names broke in mid-word | Changed in the style sheet |
| A note to oneself showed twice | It is stored as sent and as received. The received row is now stored as read and not listed, and `delete` of either takes both. `fetch` still prints it |
| A deleted text stayed in the list's preview | A stranger's emptied conversation that had a draft was drawn from the page's memory of it, last message included |
| A removed member's details listed "You" | They showed the last list that had come. A group that is no longer followed now shows no list and no count |
| The focus was lost after an action | The button went with its message or banner. The focus moves to the conversation, or to the dialog's Done |

**Cost.** `history` listed a note to oneself once too, which N842 undid. On the page, one that an earlier release stored shows twice until it has been read, and so does one whose file low-data mode has held back: the first fix hid the only row by which that can be asked for.

**Tests.** `browser/details.test.js`, `a_note_to_oneself_is_once_in_its_thread_whichever_half_comes_first`, and `regressions/device/note_to_oneself_twice`.
