# The checks of release 0.7.0

A tester (a model) who wrote none of the product [listed its promises](promises-of-0.7.0.md), checked records of clients under faults against them, upgraded an organisation from 0.6.0, and installed from a fresh clone.
All ran on three shared cores of one machine, at load averages of 30 to 90, so nothing was timed.

## The records

[One command](../../regressions/record/README.md) makes and judges them. It had three records, of the **load** and of an organisation's **day**. The **week** is new, with corrections, replies, receipts, voice notes, orders, posters and a courier.
Its 40 rules each have a planted violation, so the command now plants 130.

| Code | Seed | Records | Messages | Alarms |
|---|---|---|---|---|
| `6c44fb77`, debug | 1 | week | 782 | N5020, and the checker's own below |
| `6c44fb77`, release | 2 | week | 778 | N5020, and a former poster's lost posts |
| `6c44fb77`, release | 1 | all four | 3,427 | N5020 only. All 130 plants were found |
| `927fa579`, debug | 3, 4 | week | 1,586 | N5020 only |
| `1ff4dd24`, debug, with the fix | 1 | all four | 3,101 | None. All 130 plants were found |
| `e5df2050`, debug, beside builds | 4 | all four | 3,875 | **One, so the check exited with 1.** A `fetch` exited with 1 and said that another `fetch` was still printing. That was not traced. No mail was lost or wrong, and all 130 plants were found |

The last day used its own commit's web app, and the others that of `6c44fb77`.

**[N5020](../bugs/N5020-loss-drops-a-file-corrected-elsewhere.md)** showed in every week until it was fixed. If a message had been corrected or withdrawn on its author's other device, a loss made the first device give it up. Its file then never came, and `sync` advised a `resend` that was refused.

### Alarms that were the checker's

| The rule wanted | Why it was changed |
|---|---|
| A voice note's exact bytes | The file is padded, as the manual says. The rule compares the recording up to its last page |
| A superseded correction to stay urgent | Words that no longer stand are rightly not marked |
| A correction to arrive that a withdrawal had overtaken in the outbox | The withdrawal cancels what has not left |
| Superseded words, or a former poster's posts, to come back after a loss | The first need not, and the manual excepts the second. A corrected message's file must still come |
| "Expired" on a device that had fetched nothing since the retention changed | A device learns the retention from mail that it fetches. The week now gives each sender some |
| A receipt in a text that was written after the look which it judged | A slip |

The fifth has a small consequence for users. After an operator changes the retention, a device that fetches no mail calls its own "expired" too early or too late. Sending again is harmless.

The day no longer waits for the web app's phrase screen, which staff no longer see. That wait judged nothing, and the next step waits for the same person's enrolment. Its browsers also no longer dismiss that screen, so one that came back would now stop the day.

## The upgrade

[`from_0_6.py`](upgrade-check/from_0_6.py) follows the changelog on 24 nodes in three sites, while six staff send texts, files and posts. Run it as `regressions/run` would, with `regressions/operator` on `PYTHONPATH` too.
The organisation has a deputy who is an admin, a private group, a locked home, a revoked person, a signed-out device, and a program's token. A roll call is open, with two answers saved and two queued.
Every node, every home and a copy of the operator's folder is killed again and again in its first start. One worker sleeps through it all, and then gets its mail by courier. It ends with a power cut, and a restore of every account.

Nothing was wrong in either run: 448 sends and 185 kills to `6c44fb77`, and 463 and 185 to `927fa579`. Old mail could be corrected, the deputy had become a poster, and nobody who was shut out got back in.
At `927fa579` and `1ff4dd24` the ten tests of `cargo test --test releases` passed too, which open the archives of all six releases.

Not run: `fleet apply`, which `regressions/fleet` covers, the web app's upgrade, a power cut inside a migration, and a deep store.

## The manual of 0.6.0

[`manual_of_0_6.py`](upgrade-check/manual_of_0_6.py) runs the commands of that manual under both releases, and compares exit codes and JSON fields. All 148 have the same exit code. Two differ otherwise:

- `status --json` has lost the field `awaits_upgrade`, which that manual did not list. The changelog named only the warning, and now names both.
- `roll-call remind --text` arrives as a correction, as the changelog says.

0.6.0's 14 Python tests, which include its manual's examples, pass on this release's wheel, and under `mypy --strict`. The examples for Rust and for reading by token have not changed by a letter.
Left out: linking a device, `ui`, `web`, `retire`, `admit`, `network find`, systemd and Prometheus.

## A fresh clone

At `3ed61cef`, `cargo install --locked --git file://… swarmpost` built with no compiler warning, in 36 minutes of CPU. With that program, the README's seven commands and `demo` ran as written, and left no process behind.
`cargo run --release -- demo` itself was not run, to save a second build. Cargo's metadata shows that it leads to the same program.

## Dependencies

`cargo-deny` was not installed, so a script evaluated each crate's licence expression from `cargo metadata --all-features` against `deny.toml`. All 470 pass, all are from crates.io, and each allowed licence is needed by at least one.
[The page](../../docs/reference/dependencies.md) already had `bzip2-1.0.6`. It lacked jemalloc, the optional library for AVX-512 and nine crates that do a visible job, and its count was seven short. The advisories were not checked again.
