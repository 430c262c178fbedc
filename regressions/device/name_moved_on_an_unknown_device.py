"""`name_moved_before_the_upgrade`, on a phone that has never heard of the laptop. N1820."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--unheard")
runpy.run_path(str(Path(__file__).with_name("name_moved_before_the_upgrade.py")))
