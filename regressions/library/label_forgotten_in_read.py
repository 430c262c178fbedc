"""A second, different report under one label is refused or reaches its reader; it is not called saved and hidden. Promises: A2, B1.

The program takes the ID from `Tx::labelled_id` inside `Client::read`, and then calls `Client::send`. Control: inside `Client::write`.
"""

from local_network import CONTROL, Worker, need, up, verdict
from programs import Integrator, example

program = example("integrator")
up()
sender, reader = Integrator(program, Worker()), Worker()
transaction = "write" if CONTROL else "read"

first = sender.ask("labelled", reader.address, "stock", 20_000, 1, transaction)
if first.startswith("error:") and not CONTROL:
    verdict(True, f"`labelled_id` refuses to work in a read: {first}")
need(sender("wait", first, 15) == "Saved", "the first report was not saved")
second = sender.ask("labelled", reader.address, "stock", 20_000, 2, transaction)
if second.startswith("error:"):
    verdict(True, f"the second report was refused: {second}")
state, shown = sender("wait", second, 15), reader.fetch()
verdict(
    state != "Saved" or "report 2" in shown, f"the second report was taken and is {state}; the reader was shown {shown}"
)
