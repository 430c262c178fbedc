# A revision of a message that has gone from its sender's device forgets its timer and urgency

Status: open

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

A revision takes both from the versions that are still on the device. An urgent alert with a timer of 3 s disappeared there, and the conversation's timer was turned off. `send --id --revise` then sent a correction that was neither urgent nor timed. The record of used IDs would have to keep both.
