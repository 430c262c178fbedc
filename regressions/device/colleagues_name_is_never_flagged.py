"""On his laptop, Bob gives a colleague's name, "Amina", to an outside contact, and "registrar" to another, and syncs.
His other devices' next messages for those names must reach nobody on the staff. N2780.

--control: they sync first.
"""

from linked_kit import linked, settle
from local_network import CONTROL, Worker, up, verdict
from office import office

up()
registrar, colleague, laptop = office("E1,Amina,Goma,\nE2,Bob,Goma,\n")
sister, phone, tablet = Worker(), linked(laptop), linked(laptop)
settle(laptop, phone, tablet)
laptop("contact", "add", "Amina", sister.address).must()
laptop("contact", "add", "registrar", Worker().address).must()
settle(laptop, *[phone, tablet] * CONTROL)
codes = [device("send", name, "private", "--wait").code for device, name in [(phone, "Amina"), (tablet, "registrar")]]
astray = colleague.fetch() + registrar.fetch()
verdict(not astray, f"`send` exits {codes}, and the staff have {astray}")
