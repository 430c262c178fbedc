"""`group remove --wait` does not say that a member is not in the group. Promise: G2, G21 (N424).

The admin added her from the laptop, and removes her from the phone, which is online and has not synced since.
Control: the phone syncs first."""

from local_network import CONTROL, Worker, group, need, up, verdict
from teams import change, sync

up()
laptop, bob, carol = Worker(), Worker(), Worker()
group("team", laptop, [bob])
phone = laptop.restored()
sync(phone)
change(laptop, "add", "team", carol.address)
sync(carol, *[phone] * CONTROL)
removal = phone("group", "remove", "team", carol.address, "--wait")
need(phone.send("team", "now that Carol is out"), "the post was not saved")
has_read = "now that Carol is out" in carol.fetch()
verdict(
    not (has_read and "not in the group" in removal.err),
    f"exit {removal.code} {removal.err.strip()}; she reads the next post: {has_read}",
)
