# From four steps to stages that run side by side

## The problem

At 0.6.0 a cold `.ci/run` took 52 minutes on 32 cores, and the target is 25. Its [four steps](ci.md) waited for each other, because the disk had been seen to starve tests and `taskset` does not share a disk out.
A review estimated 12 minutes for compiling, 12 for the Rust tests, 15 for the scripts and 12 for the timed scripts. In the last two steps the cores mostly idled, since a script uses about a fifth of one.

## The limit

| work | seconds of CPU | from |
|---|---|---|
| The programs; the tests on top of them; the last release | 2,446; 951; 2,073 | the first run below |
| Windows; Clippy; WebAssembly | 390; 1,193; 2,824 | the same |
| The simulations | 5,705 | the same |
| All tests on a real clock | 10,600 | the same, without processes that detach |

That is about 26,000 s, or 14 minutes of 32 cores. So the target can be met only if compiling and simulating fill the cores while the tests on a real clock wait.

## The options

| | |
|---|---|
| Keep the steps, with more jobs in each | By the review's own targets that gives 25 minutes, with nothing to spare |
| Fixed sets of cores | A set idles while its stage waits, and the run cannot be given a share |
| **Start each stage when what it needs is there, and rank stages by niceness** | Chosen. Timed tests have 0, other tests on a real clock 4, as has the web app's build, the tests' build 12, and the rest 19 |
| Niceness alone for the simulations | On paper. Each of 32 tests starts up to 32 threads, and together those weigh more on a core than one node does. They run in the idle class |
| Scripts' folders in `/dev/shm` | Some scripts mount their own over it. Each gets a tmpfs in a mount namespace, which also ends with it. The largest that was seen held 400 MB |
| Every folder in memory | No test would meet a real `fsync`. The Rust tests, the audit and the scripts that `kinds.toml` lists stay on the disk |
| The last release in this tree's target folder | It would share dependencies, but hold Cargo's lock and replace `target/debug/swarmpost` under running tests |

A tmpfs gives files a birth time, which homes rely on to know that they were copied.

Four smaller changes went with it. What each gains alone was not measured.

- Only 0.6.0 is built, where five releases were.
- `build` makes only the programs, so scripts start while the tests compile. It takes `--examples`, so that Cargo resolves the same features as for the tests.
- CI builds no line tables. A panic still names its line, but a backtrace does not.
- Every run of scripts saves their times. 162 scripts had none, and so started first whatever their length.

## Runs

| commit | machine | time | result |
|---|---|---|---|
| 2477ba32, cold | Shared with eight builds, which left it about 13 cores | 33 minutes | Failed. See below |
| 0c0be912, cold | 32 cores, with one build and, for three minutes, six more browsers beside it | 19 minutes | Three tests failed. See below |

The first run does not measure the target, but it shows the two longest chains. Its stages took these seconds: `build` 437, `compile` 239, `audit` 684, `rust` 486 and `disks` 99; and `wasm` 1,693 and `app` 236. Besides, `simulations` took 1,285, `scripts` took 732, `timed` 232, `stories` 621 and `browser` 424.
So `wasm` now ranks with the tests, and checks its vectors beside the web app's build. Scripts run 32 at once in place of 40, since their lane has time to spare.

Six scripts failed there and then passed alone on the same program, and were not traced further. `handover_loop` and two tests of the lab missed limits of time, and `an_urgent_message_takes_earlier_text_…` was not traced. The other failures were real, and came from that day's changes or from [moved draws](unsteady-tests.md#simulated-tests-that-pass-by-luck).

The second run had three failures.

- A page's test had a worker sync while the registrar's page was still sending her invitations. That came once in 21 runs on 0.6.0 too. The test now waits for the registrar.
- The lab's `smoke` was invalid, since its driver ran 0.84 s late. Its niceness of -10 does not count against browsers, which start sessions of their own. The lab's tests are now the last stage, which adds about four minutes.
- In the web app's test of a killed browser, a file of 6 MB was refused for 60 s, with "too few members of the swarm are reachable". **This is not traced.** It came while the six extra browsers ran, just after the network had been restarted.
  The first guess was that followers who fall behind are now paced as copies. But 108 such files, sent after 18 restarts on four shared cores, each took at most 2 s, as on 0.6.0. Beside 48 busy sessions, both releases stalled alike for about 57 s. So starvation is the likely cause, and the pacing is not ruled out.

With those mended, a cold run on a quiet machine passed on `a64002da`, in 21 min 24 s.

Two later runs, of `60cd059f` and `c38a21b2`, shared the machine with eight developers' builds, at loads of 200 to 600. Both failed, and both were ended before their last stage.

| what failed | cause |
|---|---|
| The build for Windows | A worker's command used a type that only the nodes' feature has. Clippy on the workspace cannot see that |
| `shared_disks::ten_members_that_send_copies_…`, `rough_links::an_hour_of_outages_…` | Both had sat near their limits. The product now has margin in each |
| Two scripts in `longrun` | The shim of clocks did not know the nodes' new timer |
| `outbox::a_receipt_passes_…` | It counts pieces, and a held frame had become two |
| The page's test of two roll calls | The first guess was the order in which the calls arrive, and that was wrong. A call for help answers both, and the test went on once either answer was saved |
| Two more of the page's tests, and one script | Faults of new features that had been mended meanwhile |
| `systemd_is_told`, `used_id_blocks_move_posts`, `dns_name_never_tried`, `invite_serves_only_ipv4`, `a_network_starts_from_its_directory_…` | Each failed in one of the two runs. Load was blamed, [mostly wrongly](what-failed-at-random.md) |

A run of `0368a3a7`, with its builds cached, took 18 min 30 s. It failed one script, which was [traced later](../../bugs/N4600-hand-over-did-not-end.md), and passed every other stage.

## What to know

- Linux shares the cores between sessions first, and niceness counts only within one. Start a run with `setsid` on a machine that has other work, or its builds starve.
- The load average says little during a run, since it counts the simulations' idle threads.
- A network has about 200 threads, and many systems allow 32,768 in all. A run was seen with 11,000.

## The quick check

`.ci/quick` had skipped the simulator, where groups and links are tested, and the crates that depend on a changed one. It now runs both. A table in it names the suites for each crate, and nextest's profile `quick` leaves out the longest tests: 225 of the workers' 275 are left.
Following Cargo's graph would be simpler, but every crate leads to the simulator, so every change would run all of it. Its five minutes are an estimate, and have not been timed on a quiet machine.

## Four phases

CI had refused two submissions, each for one script that could not set up. So steadiness now comes before speed: all that only computes runs first, then the untimed tests, then the timed ones, and last the lab. Simulations had run beside the timed tests, and scripts on the real disk beside the Rust tests.

- The program `faketime` fails if a killed run with its process ID has left a semaphore. Scripts now preload the library through the kit, a lint forbids the program, and each script has its own `/dev/shm`.
- The shared set-ups wait for a network until the script's alarm, and no longer for 30 to 90 s. A wait that follows a fault keeps its limit, since it is part of what is checked.
- A failed script's files are kept.
- The 160 scripts that showed the bugs after 0.7.0 are in `regressions/trials`, which CI leaves out. Each would add to the chance of a refusal, and most bugs have a simulated test.

"The network did not settle" in `dns_name_never_tried` was not traced again. Its network has few shards, so N6016 is an unlikely cause, and [a clash of ports](what-failed-at-random.md) had reproduced those words.

**A wrong guess.** A cold run of `b411abe9` was started beside seven developers' builds, in the hope that niceness would let it pass them. But niceness counts only within a session, and the idle class gives way to every other session. Its simulations took 28 minutes in place of 7.
It was ended after an hour. The fourteen stages that had finished had all passed. The 553 untimed scripts then all passed on `68e3f8e6`, at loads of up to 250.

Three runs with cached builds followed. The first was ended to take in a mended test. In the second, a new expected failure failed with other words than it expected. In the third, both browser stages found an error of the core that had no translation. That test needs no browser, and `.ci/quick` does not run it.
