# N1899: Python's save of a long text raised KeyError

Status: fixed

**Found by** the tester of field use (a model).

**How it showed.** In low-data mode, `save` of a held text raised `KeyError`.

**Cause.** It expected a `path`, which the program does not print for a text.

**Fix.** `save` fetches the text and returns `None`. The row then comes again, whole.

**Cost.** Its type is now `Path | None`, which type checkers will point out.

**Tests.** `test_a_held_long_text_is_fetched_and_has_no_path`.
