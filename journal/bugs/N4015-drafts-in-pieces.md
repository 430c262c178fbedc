# N4015: a draft was stored in pieces

**Seen by** a tester of 0.6.0, in three ways. A reload kept a draft's text but dropped its photo and its Urgent tick, so the text then went without them. A sent draft came back to the box, and could go twice. A draft to a stranger was lost when the stranger's last message disappeared.

**Cause.** The store held only the text. Sending it and forgetting it were two requests. The page listed a draft only through its conversation, which the store forgets with a stranger's last message.

**Fix.** The store holds the whole draft: the text, a second note with the urgency and the address, and the file. The file lies among the unqueued originals, with the preparation `Draft`, so it is sealed and later overwritten as they are, and no list of unsent mail has it. `Accept` forgets the draft in the transaction that takes the message, unless another tab has changed its text.

| where the file could go | why not |
|---|---|
| The browser's own storage | It would lie outside the store's encryption |
| The page's notes | They are one row, which each second of typing rewrites |
| The table of people | Its rows are small, and every look-up passes them |

**Cost.** An attached file is written to the store once more, when it is attached. If it does not fit, the next visit says that it must be attached again.

**Tests.** Three in `phone-page.test.js`. Each failed without the fix.
