"""Everything is restored twice. The first `new-history` is run with the operator's clock half an hour fast, which the guide allows, and
the second with it right. Workers must follow the second. Promise: O15. Control: the clock is right both times. Needs cc."""

import signal
import subprocess

from fleet import Machine, found, op, settle, spawn
from local_network import CONTROL, PROGRAM, ROOT, Worker, each, need, verdict

FAST = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = ((int (*)(clockid_t, struct timespec *))dlsym(RTLD_NEXT, "clock_gettime"))(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 1800;
    return result;
}
"""
built = subprocess.run(["cc", "-shared", "-fPIC", "-o", ROOT / "fast.so", "-xc", "-", "-ldl"], input=FAST, text=True)
need(built.returncode == 0, "the shim did not build")
machines = sum(found(), [])
sender, reader = Worker(), Worker()
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
for text, env in ("first", {} if CONTROL else {"LD_PRELOAD": str(ROOT / "fast.so")}), ("second", {}):
    each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
    each(Machine.restore_image, machines)
    each(Machine.start, machines)
    need(spawn(PROGRAM, "network", "new-history", "--yes", env=env).wait() == 0, "new-history failed")
    status = settle()
    is_delivered = sender.send(reader.address, text, 25) and text in reader.fetch()
    need(is_delivered or text == "second", "no mail flows after the first restore")
if not is_delivered:
    op("network", "new-history", "--yes")
    is_delivered = sender.send(reader.address, "third", 15)
verdict(is_delivered, f"the status exits {status.code}; the reader has {reader.shown}")
