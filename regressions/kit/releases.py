"""For checks of the upgrade: earlier releases, and the steps of the changelog for a local network."""

import os

import local_network as kit

NEW = kit.PROGRAM
OLD = os.environ.get("SWARMPOST_0_6", "")
LAST = os.environ.get("SWARMPOST_0_7", "")
kit.need(OLD or LAST, "neither $SWARMPOST_0_6 nor $SWARMPOST_0_7 names a build")


def up_old() -> None:
    """Starts a network of 0.6.0. Every command runs that release too, until `upgrade`."""
    kit.PROGRAM = OLD
    kit.up()


def upgrade() -> None:
    """Stops every node, replaces the program and starts them again. It does nothing a second time."""
    if kit.PROGRAM == OLD:
        kit.run("local", "down", "--dir", kit.NET).must()
        kit.PROGRAM = NEW
        kit.run("local", "up", "--dir", kit.NET).must()
