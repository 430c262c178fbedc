# A follower stays with a guard that reaches no middle, though another does again

Status: open

**Found by** the fixer of links (a model), who was looking for back-offs that outlast the five seconds. It has been seen only in the simulator.

**How it showed.** All of a follower's read guards were cut off from all middles for 30 s or more. Then one that it was not using reached them again. Mail took over 120 s, and by the code it can take 15 minutes. If its own guard is among those that return, it is prompt.

**Cause.** To the follower this looks as if every middle were down. It keeps its link, spends its budget on tries through that, and dials another guard only every 15 minutes. A knock does not say whether a guard reaches a middle.

**Tried.** A follower took such a link for none, and dialled its guards in turn every 3.9 s. Mail then took up to 8.5 s, and any outage of the middles cost every follower 8.4 MB an hour, in handshakes at the guards. That keeps neither promise, and was undone.
A fix needs a knock that only a guard with a middle answers, or idle links to all three guards and a notice on them. Both change the protocol.

**Test**, expected to fail: `open_n960_…` in the simulator's `reaching::five_seconds`.
