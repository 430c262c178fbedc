# N1893: Python's removal of over 200 people skipped a name

Status: fixed

**Found by** the tester of field use (a model).

**How it showed.** A contact called `# 4 driver` stayed in the group and read on, though the change was "in force".

**Cause.** Long lists went through `--from -`, which is made for tables, and skips comments and headings.

**Fix.** Every list, in every group change, goes as a JSON array on standard input, by the hidden option `--json-people`. That also keeps the people off the command line.

**Cost.** A `program=` from an earlier release cannot take people from this package.

**Tests.** `test_no_name_in_a_long_list_is_taken_for_a_comment_or_heading`.
