# A chat page that other sites cannot reach

## Problem
The page holds all of a worker's mail and can send as them. It is served over plain HTTP on loopback, where other users of the machine and any site open in the same
browser can send it requests. It also shows text and files from strangers.

## Options
These were reasoned through, not measured.

| question | option | why, or why not |
|---|---|---|
| Where is the secret? | A cookie | Browsers send it to every port of 127.0.0.1, so any other local server would learn it |
| | A header, taken from the URL's fragment | `<img>` and download links cannot send one, so every photo would have to be copied through a script |
| | **The first segment of every path** | Relative links just work. It rests in the browser's history, so it is new for each run |
| How is the page built? | A framework and a bundler | Building the binary would need Node.js, or a generated bundle would be committed |
| | **Plain modules, typed by JSDoc** | Node.js is needed only for the checks. One helper makes elements, from text nodes only |
| How does it hear of changes? | **One request that waits for the next change** | Any change redraws from the store, so the page keeps no state that could drift |

## What the browser test found
Both faults were outside the page, and neither had shown in the command line's tests.
- A large file that was refused for a full mailbox showed as *queued* through a long back-off. An acknowledgment for another of its parts cleared the refusal.
- With that fixed, the same step failed in five runs of six, because the file was *saved*. The first guess was a race in the test, and the second that a new quota
  simply takes a while. In fact shards dated their rules by the map's version, which a change of policy does not move. The test stayed as it was, and the shards were fixed.
