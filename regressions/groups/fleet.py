"""A local network of several swarms, whose nodes are our own children."""

from local_network import NET, Node, need, run, until_settled


def swarms(nodes: int) -> tuple[list[list[Node]], list[Node]]:
    """The members of each swarm, and the other nodes."""
    run("local", "up", "--dir", NET, "--nodes", nodes).must()
    run("local", "down", "--dir", NET).must()
    every = [Node(settings.parent) for settings in sorted(NET.glob("nodes/*/node.toml"))]
    for node in every:
        node.start()
    until_settled()
    lines = {line["address"]: line for line in run("node", "list", "--json").must().lines("node")}
    grouped: dict[object, list[Node]] = {}
    for node in every:
        grouped.setdefault(lines[node.card["address"]].get("swarm"), []).append(node)
    others = grouped.pop(None, [])
    need(grouped, "no swarm")
    return list(grouped.values()), others
