"""Backups that the network cannot tell from its own disks, as it cannot tell a disk's image."""

import os
import shutil
from pathlib import Path
from typing import Any


def _keeping_births(source: str, target: str) -> None:
    # A directory node knows a copy by this file's time of birth. The file is only ever replaced, so a link is a true image.
    (os.link if Path(source).name == "progress" else shutil.copy2)(source, target)


def copy_image(source: Path, target: Path, **how: Any) -> None:
    """As `shutil.copytree`, within one file system."""
    shutil.copytree(source, target, copy_function=_keeping_births, **how)
