"""An organisation enrols 160 staff and revokes one. The operator, on a link of 96 kbit/s, runs `network status` twice and
makes a backup. That is to scale: 2,000 staff on 1.2 Mbit/s take as long.
A backup that lacks the sign-outs and revocations must exit with 6 and say so (FL13). So if it is called
whole, `--check` must agree once the link is fast, since nothing has changed. Control: the link is fast throughout."""

from fleet_kit import create, hosts

import subprocess
import time

import local_network as kit
import office
from local_network import CONTROL, NET, ROOT, Worker, need, verdict

STAFF = 160
create(hosts.smallest())
registrar = Worker()
office.load(
    registrar, "".join(f"{row},Worker {row},Goma,\n" for row in range(STAFF)), "--wait", "--timeout", "2m"
).must()
kit.each(lambda row: office.join(registrar, str(row)), range(STAFF), 8)
registrar("staff", "revoke", "1", "--wait", "--timeout", "2m").must()
office.sync(registrar)
time.sleep(3)

laptop = hosts.FOLDER / "laptop"
laptop.touch()
hosts.call("unshare", f"--net={laptop}", "true")
hosts.call(*f"ip link add laptop up master lan type veth peer name lan netns {laptop}".split())
for step in "link set lo up", "link set lan up", "address add 10.0.9.9/16 dev lan":
    hosts.call("nsenter", f"--net={laptop}", "ip", *step.split())
if not CONTROL:
    hosts.call(*"tc qdisc add dev laptop root tbf rate 96kbit burst 4k latency 1s".split())


def on_laptop(*words: object) -> kit.Result:
    command = ["nsenter", f"--net={laptop}", kit.PROGRAM, *map(str, words), "--dir", str(NET)]
    done = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
    print(words[:2], done.returncode, done.stdout, done.stderr, flush=True)
    return kit.Result(done.returncode, done.stdout, done.stderr)


def held(folder: object) -> int:
    return sum(path.stat().st_size for path in (ROOT / str(folder)).glob("deposits/[0-9]*"))


statuses = [on_laptop("network", "status").code for _ in range(2)]
made = on_laptop("fleet", "backup", hosts.INVENTORY, ROOT / "backup")
if made.code:
    verdict(not CONTROL, f"the backup exits with {made.code}: {made.err.strip()}")
checked = hosts.fleet("backup", ROOT / "backup", "--check")
need(held(NET) > 0 and checked.code in (0, 6), f"the directory has no sign-outs, or the check failed: {checked.err}")
verdict(
    checked.code == 0,
    f"the status exits with {statuses}, and the backup is called whole with {held('backup')} of {held(NET)} bytes of sign-outs; "
    f"on a fast link --check exits with {checked.code}",
)
