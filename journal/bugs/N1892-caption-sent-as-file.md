# N1892: a caption that named a file sent that file

Status: fixed

**Found by** a review of the promises (a model).

**How it showed.** `send WHO --file report.txt notes`, beside a file `notes`, sent both files.

**Cause.** The second word after `--file` was a text or a file by whether such a file existed.

**Fix.** That case is refused, with the way to write each meaning. Always taking it as the text would silently drop the second file of `--file *.csv`. `--file A --file B` is always two files; before, a missing B became the text.

**Cost.** `--file *.csv` with exactly two matches and no text now needs `""` before `--file`. [An earlier decision](../checks/upgrade-check.md) rejected this refusal for that cost, but a file that leaves unasked is worse.

**Tests.** `several_files_all_go_or_none_does`. Two tests that used the ambiguous form now use the clear ones.
