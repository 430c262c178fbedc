"""While a worker is away, one import moves them out of a team and a colleague in, and the next moves them back. Both are in force
before the worker, who knows of neither, writes an urgent post to that team. They were a member when they wrote it, so it must go.

Promise: G13 (only posts that were refused before one was added again wait for `confirm`), G6.
--control: the worker syncs before writing.
"""

from local_network import CONTROL, up, verdict
from office import load, office, sync

TEXT, ROWS = "Shots at the north gate", "E1,Amina,Goma,{}\nE2,Bob,Goma,Water\nE3,Chen,Goma,{}\n"
up()
registrar, amina, bob, chen = office(ROWS.format("Water", ""))
load(registrar, ROWS.format("", "Water")).must()
load(registrar, ROWS.format("Water", "Water")).must()
sync(registrar)
if CONTROL:
    sync(amina)
sent = amina("send", "Water", TEXT, "--urgent", "--wait")
for _ in range(2):
    registrar("sync")
    amina("sync")
has_it = TEXT in bob.fetch()
why = [line["text"] for line in amina("outbox").lines("owed")]
verdict(
    has_it,
    f"send exits {sent.code}; after two syncs the team {'has' if has_it else 'lacks'} the post; the outbox says {why}",
)
