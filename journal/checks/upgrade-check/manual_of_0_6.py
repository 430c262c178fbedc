"""The commands of 0.6.0's manual, run by 0.6.0 and by this build, each on a local network of its own. Prints every exit code, type of line and
JSON field that this build changes or lacks. Usage: manual_of_0_6.py OLD NEW FOLDER, with ffmpeg and the repository's history at hand."""

import json
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

# A line is a home and a command. `NAME=` keeps the first line's field for later commands, as $NAME.
SESSION = """
- local up --dir net
alice init --invite net/invite
bob init --invite net/invite
leila init --invite net/invite
jonas init --invite net/invite
A=address alice address
B=address bob address
L=address leila address
J=address jonas address
alice send $B 'The bridge is out' --wait
bob fetch
P=phrase jonas phrase
alice contact add Amina $B
alice contact add Leila $L
alice contact add Jonas $J
bob contact add Alice $A
leila contact add Alice $A
jonas contact add Alice $A
alice contact list
alice send Amina Testing --wait
alice doctor
alice send Amina 'The pump is fixed' --photo pump.jpg --timeout 0
alice outbox
alice sync
bob fetch
bob history Alice
bob history
bob search pump
bob mark-read Alice
bob low-data on
alice send Amina Report --file report.bin --id report --wait
alice send Amina Report --file report.bin --id report --wait
alice send Amina Other --id report --wait
bob fetch
R=row bob history --waiting
bob save $R
bob status
bob delete $R
bob low-data off
bob disk-budget 3000
bob tcp-only on
bob sync
bob tcp-only off
alice send Amina --urgent --wait -- --help
C=row alice send Amina Never --timeout 0
alice cancel $C
alice send --json-lines --wait < {"to": "Amina", "text": "Well 4 is dry", "id": "report-17"}
alice send --json-lines --wait < {"to": "Nobody", "text": "Well 4 is dry"}
T=token bob fetch --after start
bob fetch --after $T
bob needs
bob drop
alice group create 'Well team' Amina Jonas --wait
alice send 'Well team' 'Meeting at the north well' --wait
alice group add 'Well team' Leila --wait
alice group remove 'Well team' Jonas --wait
alice group admin add 'Well team' Amina --wait
alice group log 'Well team'
alice group list
alice group members 'Well team'
leila fetch
alice group leave 'Well team' --wait
bob fetch
bob group rename 'Well team' Wells --wait
alice backup mail.backup
Q=phrase alice phrase
alice restore --backup mail.backup < $Q
alice timer Amina 1d
alice timer Amina
alice send Amina Fleeting --wait
bob fetch
alice contact block Jonas
alice contact unblock Jonas
alice contact remove Jonas
alice device list
alice device invite
alice repair
spare restore --invite net/invite < $P
spare sync
jonas sign-out
spare fetch
jonas phrase --forget < $P
jonas passphrase < a long secret
jonas wipe --yes
registrar init --invite net/invite
registrar staff import staff.csv --invites invites --dry-run
registrar staff import staff.csv --invites invites
amina init --invite invites/E104
leila rejoin --invite invites/E105
registrar sync
amina sync
leila sync
registrar staff list
amina staff list
registrar group admin add all-staff E104 --wait
amina sync
amina send all-staff 'From a deputy' --wait
registrar roll-call start all-staff 'Leave Goma by the north road' --wait
amina fetch
amina roll-call list
amina needs
amina roll-call safe --wait
amina roll-call need-help --note 'Two hurt' --position -1.68,29.23 --wait
registrar fetch
registrar roll-call board
registrar roll-call board --find Goma
registrar roll-call board --csv board.csv
registrar roll-call remind --wait
registrar roll-call remind --text 'Please answer' --wait
leila fetch
amina roll-call delete 1
registrar staff revoke E105 --wait
leila fetch
registrar staff reinstate E105 --wait
registrar staff replace E105 --invites invites --wait
- network status --wait 2m
- check
- network invite
- node list
- node show n12
- swarm list
- swarm show swarm1
- network sites
- network set
- network set --dns-name localhost:443
- network set --retention 30d
- network set --retention 14d
- network set --retention 14d --yes
- network set --replace-after 1h --mailbox-bytes 5000000000 --copy-bytes-per-second 50000000
- node ok-to-stop n12 --wait 1m
- node ready n12 --wait 1m
- node evict n12
- network accept-loss all
- network new-history
- network start-over
- network monitor-key monitor
- network status --dir monitor
- network pass rotate
- network pass list
- network pass revoke 1
alice fetch --timeout 10
- network replace-key
- network log
- network new-history --yes
- network status --wait 2m
- node init --dir a --role storage --host rack-7 --site nairobi --address 127.0.9.1:7400 --network net/network.toml
- config check --dir a
- local down --dir net
"""
STAFF = 'id,name,office,teams\nE104,Amina Yusuf,Goma,Water;Logistics\nE105,"Dupré, Zoé",Bukavu,\n'
SAME = {"state", "text", "urgent", "request", "in_force", "open", "verdict", "is_order", "v"}


def shape(value, path):
    """Each field with its type, or with its value if that does not depend on the run."""
    if isinstance(value, dict):
        return {it for key, inner in value.items() for it in shape(inner, f"{path}.{key}")}
    if isinstance(value, list):
        return {path} | {it for inner in value for it in shape(inner, f"{path}[]")}
    kind = repr(value) if path.rpartition(".")[2] in SAME else type(value).__name__
    return {path} | (set() if value is None else {f"{path}: {kind}"})


def play(program, folder):
    folder.mkdir(parents=True)
    (folder / "staff.csv").write_text(STAFF)
    (folder / "report.bin").write_text(os.urandom(40_000).hex())
    subprocess.run(
        "ffmpeg -nostdin -v error -f lavfi -i testsrc2=s=1600x1200 -frames:v 1 pump.jpg".split(), cwd=folder, check=True
    )
    kept, env = {}, {**os.environ, "SWARMPOST_OPERATOR": "net"}
    try:
        for line in SESSION.strip().splitlines():
            command, _, stdin = re.sub(r"\$(\w)", lambda it: str(kept.get(it[1])), line).partition(" < ")
            words = shlex.split(command)
            name, _, field = words.pop(0).partition("=") if "=" in words[0] else ("", "", "")
            home = ["--home", words[0]] if words[0] != "-" else []
            done = subprocess.run(
                [program, "--json", *home, *words[1:]],
                input=stdin + "\n",
                cwd=folder,
                env=env,
                capture_output=True,
                text=True,
            )
            lines = [json.loads(it) for it in done.stdout.splitlines() if it.startswith("{")]
            if name and lines:
                kept[name] = lines[0][field]
            yield line, done.returncode, {it for one in lines for it in shape(one, one["type"])}, done.stderr[-300:]
    finally:
        subprocess.run([program, "local", "down", "--dir", "net"], cwd=folder, capture_output=True)


old, new, folder = (Path(word).resolve() for word in sys.argv[1:])
before, after = list(play(old, folder / "old")), list(play(new, folder / "new"))
for (line, was, had, _), (_, code, has, said) in zip(before, after, strict=True):
    if was != code or had - has:
        print(f"{line}\n    exit {was} -> {code}; lacks {sorted(had - has)}; {said if code else ''}")
print(
    f"{len(before)} commands; those that 0.6.0 did not end with 0:",
    *(f"{it[0]} ({it[1]})" for it in before if it[1]),
    sep="\n    ",
)
