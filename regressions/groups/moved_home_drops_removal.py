"""Offline, an admin adds the wrong person and removes them again. The home is then moved to another disk. Whatever is asked and
confirmed, that person ends outside the group. With --back, a member is removed and added again, and must end inside.
Promise: G4, G9 (K17). Control: the home stays where it is."""

import shutil
import sys

from devices import offline
from local_network import CONTROL, Worker, group, up, verdict
from teams import team

is_back = "--back" in sys.argv
up()
admin, member, person = Worker(), Worker(), Worker()
person("contact", "add", "admin", admin.address).must()
group("team", admin, [member, person] if is_back else [member])
for change in ("remove", "add") if is_back else ("add", "remove"):
    offline(admin, "group", change, "team", person.address, "--timeout", 0).must()
waiting = team(admin)["changes_waiting"]
if not CONTROL:
    old = admin.home.rename(admin.home.with_name("old"))
    shutil.copytree(old, admin.home)
synced = admin("sync")
asked = [question.replace(person.address, "X") for question in team(admin)["questions"]]
if asked:
    admin("group", "confirm", "team", "--wait").must()
member.send("team", "private")
has_read = "private" in person.fetch()
verdict(
    has_read == is_back,
    f"{waiting} changes waited; sync exits {synced.code}; asked: {asked}; X reads the next post: {has_read}",
)
