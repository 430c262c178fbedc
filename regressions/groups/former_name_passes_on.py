"""Bob and the registrar write to the colleague "Security", who is then renamed. That name must lead to nobody else (W24). It is given to:
a team, and the registrar writes; a newcomer as their ID; a newcomer by a restored registrar; a group, and Bob's new laptop writes.

--control: nobody is given the name.
"""

from linked_kit import linked, settle
from local_network import CONTROL, each, need, up, verdict
from office import join, load, office, sync

RENAMED = "E1,Security Desk,Goma,\nE2,Bob,Goma,{0}\nE3,Cy,Goma,{0}\n"
NAME = "Other" if CONTROL else "Security"


def leaks(how: str) -> bool:
    registrar, _, writer, reader = office("E1,Security,Goma,\nE2,Bob,Goma,\nE3,Cy,Goma,\n")
    need(writer.send("Security", "one") and registrar.send("Security", "one"), "the name never worked")
    load(registrar, RENAMED.format(NAME * (how == "team")), "--wait").must()
    if how in ("restored", "group"):
        phone, writer = writer, linked(writer)
        settle(phone, writer)
    if how == "restored":
        registrar = registrar.restored()
    settle(registrar, reader)
    if how == "team":
        writer = registrar
    elif how == "group":
        reader("group", "create", NAME, "Bob", "--wait").must()
    else:
        key, name = (NAME, "Zed") if how == "id" else ("E4", NAME)
        load(registrar, RENAMED.format("") + f"{key},{name},Goma,\n", "--wait").must()
        reader = join(registrar, key)
    sync(reader, registrar, reader, writer)
    writer("send", "Security", "two", "--wait")
    return "two" in reader.fetch()


up()
WAYS = ["team", "id", "restored", "group"]
leaked = [how for how, has_leaked in zip(WAYS, each(leaks, WAYS), strict=True) if has_leaked]
verdict(not leaked, f"others got the mail by {leaked}")
