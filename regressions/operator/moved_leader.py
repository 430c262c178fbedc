"""A directory whose leader has a new address, which has not been admitted."""

import signal

import fleet
from fleet import IP, Machine, found, numbers, op, run
from local_network import CONTROL, need, within


def moved_leader() -> Machine:
    directory, _, _ = found()
    names = numbers()
    leader = next(one for one in directory if " leads," in run("node", "show", names[one.name]).out)
    moved, other = (one for one in directory if one is not leader)
    moved.stop()
    settings = moved.folder / "node.toml"
    settings.write_text(settings.read_text().replace(moved.address, f"{IP}:{next(fleet._ports)}"))
    run("config", "check", "--dir", moved.folder).must()
    moved.start()
    if CONTROL:
        op("network", "admit", moved.folder).must()
    # The other misses a change, so only the moved node can win the election.
    other.stop()
    need(within(60, lambda: not op("network", "set", "--replace-after", "20m").code), "the change was not made")
    led = moved.log().count("leading the directory")
    leader.stop(signal.SIGKILL)
    other.start()
    need(within(60, lambda: moved.log().count("leading the directory") > led), "the moved node never led")
    leader.start()
    return moved
