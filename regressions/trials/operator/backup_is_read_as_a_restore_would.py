"""`fleet backup --check` takes a copy on a disk that keeps no permissions for whole, and one with an empty node.toml for not."""

from fleet_kit import create, hosts

from local_network import ROOT, need, verdict

create(hosts.smallest())
backup = ROOT / "backup"
need(hosts.fleet("backup", backup).code == 0, "no backup was made")
for path in backup.rglob("*"):
    path.chmod(0o755)
on_a_stick = hosts.fleet("backup", backup, "--check")
for path in backup.rglob("*.key"):
    path.chmod(0o600)
next(backup.glob("directory/*/node.toml")).write_text("")
emptied = hosts.fleet("backup", backup, "--check")
verdict(
    on_a_stick.code == 0 and "chmod 600" in on_a_stick.err and emptied.code == 6 and "node.toml" in emptied.err,
    f"without permissions it exits with {on_a_stick.code}, and without settings with {emptied.code}: {emptied.err.strip()}",
)
