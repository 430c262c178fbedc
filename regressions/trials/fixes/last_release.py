"""A local network of 0.7.0, and its upgrade."""

import local_network as kit
from releases import LAST, NEW


def up_last() -> None:
    """Every command runs that release too, until `upgrade`."""
    kit.need(LAST, "$SWARMPOST_0_7 names no build")
    kit.PROGRAM = LAST
    kit.up()


def upgrade() -> None:
    if kit.PROGRAM != NEW:
        kit.run("local", "down", "--dir", kit.NET).must()
        kit.PROGRAM = NEW
        kit.run("local", "up", "--dir", kit.NET).must()
