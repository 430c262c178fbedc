"""A `fetch` ends once the mailbox has been read, though another task calls `fetch` on a clone meanwhile. Promises: B2, A5.

The link's round trip is 0.7 s, as by satellite, and the other task calls twice a second. Control: no other task.
"""

from local_network import CONTROL, Worker, need, up, verdict
from programs import Integrator, example
from slow_link import SlowLink

program = example("integrator")
up()
worker = Worker()
service = Integrator(program, worker, env=SlowLink(delay=0.35).env)
need(service.ends("fetch", 30), "the first fetch did not end")
need(Worker().send(worker.address, "hello"), "the message was not saved")
if not CONTROL:
    service("meanwhile", "fetch", 500, 100)
outcome, seconds = service("fetch", 30).split()
need(service("take") == "hello", "the message did not come, so the link is at fault")
verdict(outcome == "done", f"fetch: {outcome} after {seconds} s, with the message on the device")
