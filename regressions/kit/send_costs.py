"""What it costs a device to queue a file."""

import os
import resource
import subprocess

from local_network import ROOT, Worker, spawn, up


def measure(
    cases: list[tuple[str, bytes, list[str]]], data_bytes_max: int | None = None, cpu_seconds_max: int = 20
) -> list[tuple[int, int, float]]:
    """For each (name, bytes, options): the exit code, or minus the signal; the peak in MiB; and the seconds of CPU."""
    up()
    worker, results = Worker(), []
    for name, contents, options in cases:
        (ROOT / name).write_bytes(contents)
        words = "--home", worker.home, "send", worker.address, options[0], ROOT / name, *options[1:], "--timeout", 0
        old = resource.getrlimit(resource.RLIMIT_DATA), resource.getrlimit(resource.RLIMIT_CORE)
        resource.setrlimit(resource.RLIMIT_CORE, (0, old[1][1]))
        if data_bytes_max:
            resource.setrlimit(resource.RLIMIT_DATA, (data_bytes_max, old[0][1]))
        child = spawn(*words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        resource.setrlimit(resource.RLIMIT_DATA, old[0])
        resource.prlimit(child.pid, resource.RLIMIT_CPU, (cpu_seconds_max, cpu_seconds_max))
        _, status, used = os.wait4(child.pid, 0)
        child.returncode = os.waitstatus_to_exitcode(status)
        results.append((child.returncode, used.ru_maxrss >> 10, round(used.ru_utime + used.ru_stime, 1)))
    return results
