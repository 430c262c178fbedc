"""Backing up and restoring every node of the kit's network."""

import shutil

from local_network import NET, ROOT, run


def back_up() -> None:
    run("local", "down", "--dir", NET).must()
    shutil.copytree(NET / "nodes", ROOT / "backup")
    run("local", "up", "--dir", NET).must()


def restore() -> None:
    run("local", "down", "--dir", NET).must()
    shutil.rmtree(NET / "nodes")
    shutil.copytree(ROOT / "backup", NET / "nodes")
    run("local", "up", "--dir", NET).must()
    run("network", "new-history", "--yes").must()
    run("network", "status", "--wait", "60s").must()
