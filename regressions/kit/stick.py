"""A seccomp filter that answers one command as exFAT does through FUSE: no nameless files, hard links or flags for renaming."""

import ctypes
import errno
import os
import struct

LOAD, IF_EQUAL, IF_ANY_BIT, RETURN, ALLOW, FAIL = 0x20, 0x15, 0x45, 0x06, 0x7FFF0000, 0x50000
NAMELESS = os.O_TMPFILE & ~os.O_DIRECTORY
# The call's number on x86-64, the argument that holds its flags, the flags that are refused, and the error.
REFUSED_FLAGS = [(2, 1, NAMELESS, errno.EOPNOTSUPP), (257, 2, NAMELESS, errno.EOPNOTSUPP), (316, 4, 7, errno.EINVAL)]
LINK_CALLS = [86, 265]


def as_on_the_stick() -> None:
    steps = []
    for call, argument, flags, error in REFUSED_FLAGS:
        steps += [(LOAD, 0, 0, 0), (IF_EQUAL, 0, 3, call), (LOAD, 0, 0, 16 + 8 * argument)]
        steps += [(IF_ANY_BIT, 0, 1, flags), (RETURN, 0, 0, FAIL | error)]
    for call in LINK_CALLS:
        steps += [(LOAD, 0, 0, 0), (IF_EQUAL, 0, 1, call), (RETURN, 0, 0, FAIL | errno.EPERM)]
    steps.append((RETURN, 0, 0, ALLOW))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    libc = ctypes.CDLL(None)
    assert libc.prctl(38, 1, 0, 0, 0) == libc.prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
