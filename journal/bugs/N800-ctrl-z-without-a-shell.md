# N800: Ctrl-Z froze a command for good where no shell could resume it

Status: fixed

**Found by** a tester (a model), who was asked to break K23's fix.

**How it showed.** `fetch --follow` was the terminal's own program, as under `ssh -t`. The kernel ignores Ctrl-Z there, but the command now stopped itself with SIGSTOP.

**Fix.** A command in the group that leads its terminal leaves the signal alone. A first version asked rustix for the two numbers, and every command panicked in the audit's namespaces, where they are 0.

One that was started with the signal ignored leaves it alone too.

**Tests.** `ctrl_z_stops_no_command_that_ignores_it_or_that_no_shell_could_resume`, and `regressions/device/ctrl_z_without_a_shell` and `ctrl_z_though_ignored`.
