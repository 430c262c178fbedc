"""Every node is restored long after a text was saved, so no node can say whether it had expired. Its sender must be told, and
`resend` must then deliver it once. `resend` takes no other message.

--control: the restore comes at once, so the text goes again by itself.
"""

import time

from local_network import CONTROL, Worker, need, verdict
from rig import at, back_up_everything, found, op, restore_images, settle

machines = sum(found(), [])
sender, reader = Worker(), Worker()
op("network", "set", "--retention", "20s", "--yes").must()
back_up_everything(machines)
need(sender.send(reader.address, "text"), "mail does not flow")
[row] = [line["row"] for line in sender("history", reader.address).must().lines("message")]
too_soon = sender("resend", row).code
# The retention, a fourteenth of it and two steps of 30 s.
time.sleep(0 if CONTROL else 85)
restore_images(machines)
op("network", "new-history", "--yes").must()
settle("60s").must()
told = "".join(at(sender, "sync").err for _ in range(2))
unasked = list(reader.fetch())
codes = [] if CONTROL else [sender("resend", row).code for _ in range(2)]
codes.append(sender("sync").code)
reader.fetch()
is_left = f"resend {row}" in told and not unasked
verdict(
    too_soon == 2 and is_left != CONTROL and not any(codes) and reader.shown == ["text"],
    f"`resend` of saved mail exits {too_soon}; sync said {told!r}; then exits {codes}; the reader has {reader.shown}",
)
