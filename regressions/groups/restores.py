"""Backing up and restoring every node of the kit's network."""

import shutil

from images import copy_image
from local_network import NET, ROOT, run


def back_up() -> None:
    run("local", "down", "--dir", NET).must()
    copy_image(NET / "nodes", ROOT / "backup")
    run("local", "up", "--dir", NET).must()


def restore() -> None:
    run("local", "down", "--dir", NET).must()
    shutil.rmtree(NET / "nodes")
    copy_image(ROOT / "backup", NET / "nodes")
    run("local", "up", "--dir", NET).must()
    run("network", "new-history", "--yes").must()
    run("network", "status", "--wait", "60s").must()
