# N264: usual spellings of a proxy's address were refused

Status: fixed

**Found by** the tester of the worker's commands (a model).

**How it showed.** `SOCKS5://` and `socks://` failed every dial, and a password was cut at a bare `@`.

**Cause.** The parser takes one spelling.

**Fix.** The address is put into that spelling first.

**Tests.** `a_proxy_is_read_as_other_programs_read_it`.
