"""`fleet backup` keeps the operator's files and the directory's keys, and no others. The guide's steps bring a directory
node back from it, and `--check` notices a copy that is damaged or out of date."""

import hosts
from hosts import expect, refused

import subprocess
import local_network as kit
from local_network import ROOT, verdict

fleet = hosts.smallest()
hosts.write(fleet)
hosts.apply()

backup = ROOT / "backup"
expect((made := hosts.fleet("backup", backup)).code == 0, made.err)
kept = sorted(key.read_text() for key in backup.glob("directory/*/node.key"))
expect(kept == sorted(host.keys()["directory-1"] for host in fleet if "directory" in host.more), "wrong keys were kept")
expect(backup.stat().st_mode & 0o077 == 0, "others can read the backup")
expect(hosts.fleet("backup", backup).code == 2, "a backup was replaced")
kit.run("network", "set", "--dir", backup, "--retention", "20d", "--timeout", "2m").must()

keeper, folder = fleet[0], "/var/lib/swarmpost/directory-1"
keeper.sh(f"systemctl stop swarmpost@directory-1 && rm -r {folder}")
expect(
    kit.within(120, lambda: (keeper.name, False) in [(node["host"], node["up"]) for node in hosts.listed()]), "still up"
)
refused(3, "Retiring cannot be undone", fleet)
files = subprocess.check_output(["tar", "c", "-C", backup / f"directory/{keeper.name}.directory-1", "."])
keeper.sh(f"mkdir {folder} && tar x -C {folder} && chown -R swarmpost: {folder}", files)
hosts.apply()

next(backup.glob("directory/*/node.key")).write_text("damaged")
kit.run("network", "set", "--retention", "21d", "--timeout", "2m").must()
stale = hosts.fleet("backup", backup, "--check")
verdict(stale.code == 6 and "fact" in stale.err and "the key of the directory node" in stale.err, stale.err.strip())
