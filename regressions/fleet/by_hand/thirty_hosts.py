"""Times a fleet of 30 hosts from bare machines to an invite and a backup, and then an upgrade under mail. CI leaves it out.

SWARMPOST=target/dist/node-x86_64/swarmpost PYTHONPATH=regressions/kit:regressions/fleet python3 thirty_hosts.py
"""

import hosts

import time
import local_network as kit
from flowing import Flow

fleet = hosts.boot(dict.fromkeys("abc", "storage " * 6 + "read send middle middle"), directory=5)
hosts.write(fleet, top="")
began = time.monotonic()
for command in [
    ["fleet", "plan", hosts.INVENTORY],
    ["fleet", "apply", hosts.INVENTORY],
    ["network", "status", "--wait", "2m"],
    ["network", "invite"],
    ["fleet", "backup", hosts.INVENTORY, kit.ROOT / "backup"],
]:
    result = kit.run(*command)
    hosts.expect(result.code == 0, result.out[-400:] + result.err[-400:])
    print(f"{time.monotonic() - began:5.1f} s  {command[0]} {command[1]}", flush=True)
founded = time.monotonic() - began

flow = Flow()
hosts.write(fleet, f'program = "{hosts.another_build("next")}"\n')
began = time.monotonic()
hosts.expect((result := hosts.fleet("apply")).code == 0, result.err[-600:])
upgraded = time.monotonic() - began
kit.verdict(founded < 120, f"founded in {founded:.1f} s; upgraded in {upgraded:.1f} s; {flow.end()}")
