"""`new-history` evicts no node that the operator never evicted, though a restore has given it an evicted node's number.
Promises: O15, O10. Control: the first node is evicted by its host. It needs the modules of operator/."""

import signal

from fleet import Machine, found, numbers, op, settle
from local_network import CONTROL, each, need, verdict


def join(name):
    machine = Machine(name, "storage")
    op("network", "admit", machine.folder).must()
    machine.start()
    settle().must()
    return machine


def back_up(machines, label):
    each(Machine.stop, machines, 20)
    each(lambda machine: machine.back_up(label), machines)
    each(Machine.start, machines)
    settle().must()


def restore(machines, label):
    each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
    each(lambda machine: machine.restore_image(label), machines)
    each(Machine.start, machines)
    op("network", "new-history", "--yes", "--timeout", "60s").must()


first = sum(found(), [])
back_up(first, "monday")
join("seized").switch_off(signal.SIGKILL)
number = numbers()["seized"]
op("node", "evict", *(["--host", "seized"] if CONTROL else [number]), "--yes").must()
restore(first, "monday")
settle().must()

everybody = [*first, join("sound")]
need(numbers()["sound"] == number, "the number was not given out again")
back_up(everybody, "tuesday")
op("node", "retire", "--host", "sound").must()
restore(everybody, "tuesday")
is_listed = "sound" in numbers()
verdict(is_listed, f"the node that had only retired is {'back' if is_listed else 'evicted, with its copies'}")
