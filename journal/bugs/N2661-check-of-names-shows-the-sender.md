# N2661: a check of names showed a storage node who was sending

Status: fixed, since [a name is written once](../decisions/device/a-name-is-written-once.md). The checks below are gone.

**Found by** a developer (a model), in the code, and measured in the simulator.

**How it showed.** Sixteen workers with two devices each sent 400 messages over three swarms, and did not fetch. A member put each send down to the worker whose list it had served nearest in time. It is taken to know whose each list is.

| | right | guesses | right by chance: mean, most |
|---|---|---|---|
| no check, as by address, or in 0.5.0 | 1 | 1 | 0.1, 1 |
| by name, after a read of the list | 25 | 70 | 4.9, 15 |
| by name, after a read of its flag | 1 | 4 | 0.2, 3 |

The first row is this tree without the check, and not the release's own program.

**Cause.** [N1820](N1820-backup-sends-to-former-address.md)'s fix read the list just before the mail left. The random delay of up to 2.5 s hides nothing on a quiet swarm.

**Fix.** A device that takes a name from somebody makes a small record, the **flag** of that name and person. A sender asks only whether the flag exists. Its mailbox serves nothing else, so it does not point to the worker.
A follower's routine read of the list also has a timer now. It used to wait until something woke the device, such as a send.

**Not built.** Reading at another member would beat this trial and not a node, since every member sees the send committed. Skipping the check for the list's own swarm brings N1820 back, on a small network for all mail. A mirror may lag, and a network with one swarm has none elsewhere.

**Cost.** One record in the network for each name that a worker with several devices removes or changes, and one fact on the list for each device. Mail by a name waits for that flag's swarm, and no longer for the list's.
A swarm that holds both a flag and its person's mailbox can guess that two messages have one sender. The first version caused N2780 to N2782.

**What is left.** The list is still read first in the cases that the protocol lists. The lasting ones are a name that was taken from somebody and given back (`open_n2661_…`), and a worker who had several devices before 0.5.0.

**Tests.** `a_check_of_a_name_shows_no_member_who_is_sending` in the lab. `a_name_that_moves_away_and_back_…` guards N1820's fix, and was not meant to fail before.
