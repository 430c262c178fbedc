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
    led = moved.log().count("leading the directory")
    settings = moved.folder / "node.toml"
    settings.write_text(settings.read_text().replace(moved.address, f"{IP}:{next(fleet._ports)}"))
    run("config", "check", "--dir", moved.folder).must()
    moved.start()
    if CONTROL:
        op("network", "admit", moved.folder).must()

    def has_led() -> bool:
        return moved.log().count("leading the directory") > led

    def is_changed() -> bool:
        return not op("network", "set", "--replace-after", "20m", "--timeout", "3s").code

    # The other misses a change, so only the moved node can win the election. It may also win one before that.
    other.stop()
    need(within(60, lambda: has_led() or is_changed()), "the change was not made")
    if not has_led():
        leader.stop(signal.SIGKILL)
    other.start()
    need(within(60, has_led), "the moved node never led")
    if not leader.running():
        leader.start()
    return moved
