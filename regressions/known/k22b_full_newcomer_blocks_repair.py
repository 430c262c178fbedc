"""A lost member is replaced by a sound new node, though another new node's disk is full. Promises: C24, C33.
Control: both new nodes have room."""

import own_mounts  # noqa: F401

import signal

from local_network import CONTROL, Worker, need, verdict, within
from rig import Machine, admit, found, op

_, _, members = found()
need(Worker().send(Worker().address, "hello"), "the send was not saved")
number = members[0].number()
members[0].stop(signal.SIGKILL)
op("node", "declare-lost", number).must()
sound, full = Machine("sound"), Machine("full", disk="2g" if CONTROL else "40m")
admit(sound, full)
within(90, lambda: sound.listed()["shards"] >= members[1].listed()["shards"])
op("network", "status")
held, total = sound.listed()["shards"], members[1].listed()["shards"]
copies = len(list(sound.data.glob("groups/*/base")))
verdict(
    copies >= total, f"the sound new node has a copy of {copies} of {total} shards, which have four copies without it"
)
