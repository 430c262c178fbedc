"""A storage host's system is installed afresh, and its data disk is mounted on /var/lib/swarmpost again, as the inventory's
page says. The operator's guide says to keep its line and apply with `--yes`. That must bring the host back (FL2, FL5).
Control: the data disk is empty."""

from fleet_kit import apply, create, error, hosts

import shutil

from local_network import CONTROL, need, verdict, within

fleet = hosts.smallest()
create(fleet)
host = fleet[1]

host.cut_power()
disk = shutil.move(host.files / "var/lib/swarmpost", hosts.FOLDER / "data-disk")
for part in "files/usr/local", "files/var", "work", "enabled":
    shutil.rmtree(host.folder / part)
for accounts in [path for name in ("passwd*", "group*", "*shadow*") for path in (host.files / "etc").glob(name)]:
    accounts.unlink()
for part in "files/var/lib", "work", "enabled":
    (host.folder / part).mkdir(parents=True)
(host.files / "var/lib/swarmpost").mkdir() if CONTROL else shutil.move(disk, host.files / "var/lib/swarmpost")
host.boot()
need(host.ssh("id swarmpost").returncode != 0, "the fresh system has the user swarmpost")
need(
    within(90, lambda: (host.name, False) in [(node["host"], node["up"]) for node in hosts.listed()]), "it is still up"
)

applied = apply("--yes", "--wait", "60s")
ready = [node["node"] for node in hosts.listed() if node["host"] == host.name and node["ready"]]
verdict(
    applied.code == 0 and len(ready) == 1,
    f"apply exits with {applied.code}; ready there: {ready}. {error(applied) * bool(applied.code)}",
)
