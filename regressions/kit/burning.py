"""The loss of the smallest network's one swarm."""

import shutil

from local_network import Node, need, run, swarm_name, within


def burn(members: list[Node]) -> None:
    name = swarm_name()
    for member in members:
        member.stop()
        shutil.rmtree(member.folder / "data")
    for member in members:
        member.start()
    need(within(90, lambda: run("network", "accept-loss", name, "--yes").code == 0), "the loss was not accepted")
    run("network", "status", "--wait", "60s").must()
