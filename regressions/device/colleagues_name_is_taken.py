"""On his laptop, Bob tries to give a colleague's name, "Amina", to an outside contact, and "registrar" too, and syncs.
His other devices' next messages for those names must not go to the staff if the laptop took the names. N2780.

--control: they sync first.
"""

from linked_kit import linked, settle
from local_network import CONTROL, Worker, up, verdict
from office import office

up()
registrar, colleague, laptop = office("E1,Amina,Goma,\nE2,Bob,Goma,\n")
sister, phone, tablet = Worker(), linked(laptop), linked(laptop)
settle(laptop, phone, tablet)
added = [laptop("contact", "add", name, sister.address).code for name in ("Amina", "registrar")]
settle(laptop, *[phone, tablet] * CONTROL)
codes = [device("send", name, "private", "--wait").code for device, name in [(phone, "Amina"), (tablet, "registrar")]]
astray = colleague.fetch() + registrar.fetch()
verdict(
    added == [2, 2] or not astray, f"`contact add` exits {added}, `send` exits {codes}, and the staff have {astray}"
)
