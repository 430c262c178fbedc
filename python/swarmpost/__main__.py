"""`python -m swarmpost` is the command line, for all that the package does not wrap."""

import subprocess
import sys

from ._program import CARRIED

sys.exit(subprocess.call([CARRIED, *sys.argv[1:]]))
