"""A device whose clock is before 1970 sends and fetches. Promise: a worker's clock is never consulted.
Control: its clock is right."""

import subprocess

from local_network import CONTROL, ROOT, Worker, spawn, up, verdict

SHIM = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec = -86400;
    return result;
}
"""

subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", ROOT / "clock.so"], input=SHIM, text=True, check=True)
env = {} if CONTROL else {"LD_PRELOAD": str(ROOT / "clock.so")}
up()
early, other = Worker(), Worker()
other("send", early.address, "there", "--wait").must()
commands = ("send", other.address, "back", "--wait"), ("fetch",)
children = [spawn("--home", early.home, *words, env=env, stdout=subprocess.PIPE) for words in commands]
printed, codes = [child.communicate()[0] for child in children], [child.returncode for child in children]
verdict(codes == [0, 0] and "there" in printed[1] and other.fetch() == ["back"], f"they exit with {codes}")
