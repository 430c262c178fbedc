"""As busy_groups_posts_are_not_handed_over, but a removal has changed the group's keys too (M5, B6).

--control: the group changes 7 times.
"""

import runpy
import sys

sys.argv.append("--rekey")
runpy.run_module("busy_groups_posts_are_not_handed_over")
