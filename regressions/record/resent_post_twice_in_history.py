"""A post that a second device sends again under its --id is once in that device's `history`. No node fails.
Promises: B3, C10, G1. Control: the second device resends before it has fetched the first copy."""

from local_network import CONTROL, Worker, group, need, up, verdict

up()
ann, bob = Worker(), Worker()
group("team", ann, [bob])
laptop = ann.restored()
laptop("sync").must()
post = ("send", "team", "the bridge is out", "--id", "bridge", "--wait")
ann(*post).must()
if not CONTROL:
    laptop("sync").must()
laptop(*post).must()
counts = []
for device in ann, bob, laptop:
    device("sync").must()
    counts.append([line["id"] for line in device("history", "team").must().lines("message")].count("bridge"))
need(all(counts), "a device lacks the post")
verdict(
    counts == [1, 1, 1],
    f"the post is in the history of the first device, another member and the second device {counts} times",
)
