# A manual that can be read, or one that fits its budget

**Problem.** A review found the manual full of riddles, and set budgets in words. Earlier efforts to shorten it had dropped nouns and packed several conditions into one sentence.

**Options.** One was to meet the budgets. The pages have few repeats left, and most of what they say about old releases is needed to open those releases' data. So meeting the budgets meant dropping conditions of the promises, or details of the wire. The other was to unpack the sentences, and let the pages grow. That was chosen.

| Part | Budget | Before, at `6d47caf7` | After, at `982c91b1` |
|---|---:|---:|---:|
| reference | 11,000 | 16,494 | 17,372 |
| protocol | 25,000 | 34,640 | 35,575 |
| design, promises, threats and testing | 10,000 | 16,344 | 17,506 |

All three budgets are missed. The counts are by `wc -w`, and include tables' bars and test vectors.

**What went wrong.** Unpacking a riddle means guessing what it meant, and the code showed several guesses to be wrong. For example, old parts are appended again to spare the mail *after* them, and not the mail before. Not every rewritten sentence was compared with the code.

**What worked cheaply.** A script that looked for every name in backticks in the source found one stale path. A check of all links and anchors found nothing.
