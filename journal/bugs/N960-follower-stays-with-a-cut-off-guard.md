# A follower stays with a guard that reaches no middle, though another does again

Status: fixed

**Found by** a developer working on links (a model), who was looking for back-offs that outlast the five seconds. It has been seen only in the simulator.

**How it showed.** All of a follower's read guards were cut off from all middles for 30 s or more. Then one that it was not using reached them again. Mail took up to 30 minutes. If its own guard is among those that return, it is prompt.

**Cause.** To the follower this looks as if every middle were down. It kept its link, spent its budget on tries through that, and dialled another guard only every 15 minutes. A knock does not say whether a guard reaches a middle.

**Fix.** Over UDP the budget lends a follower such a dial every three minutes, so it has tried both other guards in a little over six. The longest of twelve waits was 343 s.

**Cost.** An outage of the middles costs a follower 0.81 MB an hour, where it cost 0.69.

**Tried**, over TCP. The same loan took a follower with mail to send to 1.12 MB an hour, and to 1.05 if any other loan put it off. One with nothing to send spent 1.02. So over TCP the wait is as it was.

**Tried**, for five seconds. A follower took such a link for none, and dialled its guards in turn every 3.9 s. Mail then took up to 8.5 s, and any outage of the middles cost every follower 8.4 MB an hour, in handshakes at the guards. That keeps neither promise, and was undone.

**Second fix.** Guards [say when they are cut off, and when that ends](../decisions/link/hampered-guards.md). The follower keeps an idle link to each of its three meanwhile.

**Tests.** `one_of_its_guards_reaches_…`, in the simulator's `reaching::five_seconds`. `floods::all_loans_together_…` hold the cost.
