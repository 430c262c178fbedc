"""Puts the checkout's test hosts on the path, and starts the check again in namespaces of its own."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "fleet"))

import hosts  # noqa: E402

__all__ = ["hosts"]
