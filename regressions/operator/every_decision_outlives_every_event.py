"""Each kind of decision that exited with 0 holds after an upgrade, an older folder's command, new names and restores.
Promises: O14, O15, O34, R8. Control: the decisions are only made.

A command or setting that is in neither table fails this script."""

import re
import shutil
import signal
import tempfile
from pathlib import Path

import fleet
from fleet import Machine, found, say
from local_network import CONTROL, NET, PROGRAM, ROOT, each, need, verdict, within
from releases import NEW, OLD


# The last release makes the decisions. The control has this one make them.
program = FIRST = NEW if CONTROL else OLD


def run(*words, **how):
    return fleet.run(*words, **{"program": program, **how})


def op(*words):
    return fleet.op(*words, program=program)


def numbers():
    return fleet.numbers(program)


def settle():
    return fleet.settle(program=program)


def copy_keys(folder):
    shutil.copytree(NET / "replaced-keys", folder / "replaced-keys")
    for name in ("operator.key", "network.toml"):
        shutil.copy(NET / name, folder)


def look(kind, *words):
    """From a folder that has no facts, and so puts nothing right."""
    copy_keys(folder := Path(tempfile.mkdtemp(dir=ROOT)))
    return run(*words, "--json", "--dir", folder).must().lines(kind)


def listed(name):
    return [line for line in look("node", "node", "list") if line["address"] == machines[name].address]


def is_refused(folder):
    return run("node", "list", "--dir", ROOT / folder).code == 3


def setting(option, value, field, shown):
    return (
        f"network set {option}",
        lambda: (value,),
        lambda: look("settings", "network", "set")[0][field] == shown,
    )


def eviction(name, words):
    return "node evict", lambda: (*words(), "--yes"), lambda: not listed(name)


def siting(name, words):
    return "node set-site", lambda: ("c", *words()), lambda: listed(name)[0]["site"] == "c"


# A command, its arguments, and whether it holds.
DECISIONS = [
    setting("--retention", "20d", "retention_seconds", 20 * 86400),
    setting("--replace-after", "2h", "replace_after_seconds", 7200),
    setting("--mailbox-bytes", 123456789, "mailbox_bytes", 123456789),
    setting("--copy-bytes-per-second", 23456789, "copy_bytes_per_second", 23456789),
    setting("--site-copy-bytes-per-second", 3456789, "site_copy_bytes_per_second", 3456789),
    setting("--dns-name", "localhost:1", "dns_name", "localhost:1"),
    ("network monitor-key", lambda: (ROOT / "monitor",), lambda: is_refused("leaked") and not is_refused("monitor")),
    ("network pass", lambda: ("rotate",), lambda: 2 in passes()),
    ("network pass", lambda: ("revoke", 1), lambda: 1 not in passes()),
    siting("by-number", lambda: (numbers()["by-number"],)),
    siting("by-host", lambda: ("--host", "by-host-2")),
    siting("by-site", lambda: ("--site", "by-site")),
    eviction("seized-number", lambda: (numbers()["seized-number"],)),
    eviction("seized-host", lambda: ("--host", "seized-host-2")),
    eviction("seized-site", lambda: ("--site", "seized-site")),
    eviction("retired-number", lambda: (first_numbers["retired-number"],)),
    eviction("retired-host", lambda: ("--host", "retired-host-2")),
    eviction("retired-site", lambda: ("--site", "retired-site")),
    ("network replace-key", tuple, lambda: is_refused("stolen")),
]
# A restore of every node brings the roster back as it was, since mail may be nowhere else. These hold through all the rest.
ROSTER = [
    ("network admit", lambda: (started(newcomer),), lambda: has_state("admitted", "active")),
    ("network renumber", lambda: (moved("renumbered"),), lambda: listed("renumbered")),
    ("node retire", lambda: ("--host", "retired"), lambda: not listed("retired")),
    ("node declare-lost", lambda: ("--host", stopped("lost")), lambda: has_state("lost", "lost")),
]
# These decide nothing, or are themselves the recovery from an event.
OTHERS = {
    # `books` is a setting that the last release cannot make. The tests of staff have it.
    "network": "books init find log new-history resume start-over invite set status sites monitor accept-loss help",
    "node": "init run list show ok-to-stop ready help",
    "network set": "--dir --timeout --yes --home --json",
}


def passes():
    return [line["pass"] for line in look("pass", "network", "pass", "list")]


def has_state(host, state):
    return [line["state"] for line in look("node", "node", "list") if line["host"] == host] == [state]


def started(machine):
    machine.start()
    return machine.folder


def stopped(name):
    machines[name].stop()
    return name


def moved(name):
    machine = machines[stopped(name)]
    settings, former = machine.folder / "node.toml", machine.address
    machine.address = Machine("unused", "relay").address
    settings.write_text(settings.read_text().replace(former, machine.address))
    run("config", "check", "--dir", machine.folder, program=machine.program).must()
    machine.start()
    need(within(30, lambda: not run("network", "find", machine.address).code), "the moved node never answered")
    return machine.folder


def rename(names, suffix):
    for machine in map(machines.get, names):
        machine.stop()
        settings = machine.folder / "node.toml"
        settings.write_text(re.sub(r"(?m)^host = .*", f'host = "{machine.name}{suffix}"', settings.read_text()))
        settings.write_text(re.sub(r"(?m)^site = .*", "", settings.read_text()))
        run("config", "check", "--dir", machine.folder, program=machine.program).must()
        machine.start()
        op("network", "admit", machine.folder).must()


def restore(some):
    each(lambda machine: machine.switch_off(signal.SIGKILL), some)
    each(Machine.restore, some)
    each(lambda machine: machine.start(PROGRAM), some)


def the_upgrade():
    global program
    running = [one for one in (*machines.values(), newcomer) if one.running()]
    each(Machine.stop, running, 30)
    program = NEW
    each(lambda machine: machine.start(NEW), running)
    op("network", "status", "--wait", "60s").must()


def an_older_folder():
    copy_keys(ROOT / "older")
    op("network", "status", "--dir", ROOT / "older")


def new_names():
    rename(["by-number", "by-host", "by-site"], "-3")


def a_restored_directory():
    restore(directory)
    op("network", "status", "--wait", "60s", "--dir", ROOT / "older").must()


def a_whole_restore():
    newcomer.stop()  # It has no backup, and would bring the later map back.
    restore(list(machines.values()))
    op("network", "new-history", "--yes", "--timeout", "60s").must()
    if op("node", "evict", "--host", "by-host-3", "--yes").code != 3:
        verdict(False, "`evict --host` does not refuse a name that the restore has undone")
    rename(["by-host"], "-2")


known = {command for command, *_ in DECISIONS + ROSTER}
for command, others in OTHERS.items():
    offered = re.findall(
        r"(?m)^ {6}(--[a-z-]+)" if "set" in command else r"(?m)^  ([a-z][a-z-]*) ",
        run(*command.split(), "--help", program=NEW).out,
    )
    if unknown := [word for word in offered if word not in others.split() and f"{command} {word}" not in known]:
        verdict(False, f"`{command}` has {unknown}, which no table has")

directory, relays, storage = found(storage=6, relays=9, sites=("a", "b", "c"), program=FIRST)
names = [f"{fate}-{way}" for fate in ("by", "seized", "retired") for way in ("number", "host", "site")]
names += ["renumbered", "retired", "lost"]
named = [Machine(name, "relay", FIRST, site=name if name.endswith("site") else "a") for name in names]
machines = {machine.name: machine for machine in directory + relays + storage + named}
op("network", "admit", *(machine.folder for machine in named)).must()
each(Machine.start, named)
op("network", "monitor-key", ROOT / "leaked").must()
op("network", "set", "--retention", "16d", "--replace-after", "1h", "--mailbox-bytes", 10**8).must()
op("node", "set-site", "b", "--host", "by-number", "--host", "by-host").must()
settle().must()
first_numbers = numbers()
each(Machine.stop, machines.values(), 30)
each(Machine.back_up, machines.values())
each(Machine.start, machines.values())
settle().must()
for name in ("older", "stolen"):
    shutil.copytree(NET, ROOT / name)

newcomer = Machine("admitted", "relay", FIRST, site="a")
rename([name for name in names if name.endswith("host")], "-2")
op("node", "retire", *(first_numbers[name] for name in names if name.startswith("retired-"))).must()
for command, arguments, _ in ROSTER + DECISIONS:
    op(*command.split(), *arguments()).must()

for event in [settle] if CONTROL else [the_upgrade, an_older_folder, a_restored_directory, new_names, a_whole_restore]:
    say(event.__name__)
    event()
    rows = DECISIONS if event is a_whole_restore else DECISIONS + ROSTER
    if undone := [f"{command} (row {row})" for row, (command, _, holds) in enumerate(rows, 1) if not holds()]:
        verdict(False, f"after {event.__name__}, these are undone: {', '.join(undone)}")
verdict(True, f"{len(DECISIONS + ROSTER)} decisions held through every event")
