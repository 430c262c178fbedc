"""The network is down, so a leave can only be queued. The list of groups must not show it as it shows one that is in force (N4266).

--control: the line is compared with that of a group that was never left.
"""

from local_network import CONTROL, NET, Worker, group, run, up, verdict

up()
admin, member = Worker(), Worker()
for name in "first", "second":
    group(name, admin, [member])
if not CONTROL:
    member("group", "leave", "first", "--wait").must()
run("local", "down", "--dir", NET).must()
member("group", "leave", "second", "--timeout", 0).must()
lines = dict(line.split(": ", 1) for line in run("--home", member.home, "group", "list").must().out.splitlines())
first, second = (lines[name].partition("members")[2] for name in ("first", "second"))
verdict(first != second, f"the two lines end in {first!r} and {second!r}")
