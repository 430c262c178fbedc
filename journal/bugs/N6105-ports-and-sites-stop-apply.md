# N6105: a changed port or site stopped a node, or every later `apply`

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** `port = 7500` put a relay on its own metrics port, and wrote settings that nothing could read. A second node was given the first one's metrics port. After a site was renamed, a node's next card was refused for good.

**Cause.** The plan built settings and never checked them. It counted only nodes' main ports as taken, left the metrics behind when a node moved, and hid a changed site even from a card that had yet to be admitted.

**Fix.** Every port that a node binds counts as taken, and all move together. The plan parses each node's new settings, and refuses two users of one port. A card that awaits admission gets the line's site first.

**Cost.** A node whose card awaits admission with an old site restarts once.

**Test.** A seeded test in `fleet/tests.rs` changes a line 1,200 times: each plan is refused, or gives distinct ports and an empty second plan. Two directed tests stand beside it.
