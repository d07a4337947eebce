# Mirrors

**The problem.** `copy` needs its caller, and ends with the steps that it last listed. So a running simulation could not be kept readable through its site's outage.

## What was chosen

The options were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What is stored? | The order, and each minute the time that it has caught up to. After a restart it compares every offer with its catalog, by versions | Each source's position, which would spare that comparison but trust that the target still has all before it |
| Who asks the sources? | One feed for each site, so a silent one holds up no other | One pass over all sites, as `copy` makes |
| A step that cannot be copied? | It is left out, named, and tried again beside the new steps | Stopping, so that one lost field would end the run's protection |
| What stays away after a release? | The key, in any version | Only that version, after which a correction would bring back part of a step |
| Fields on their way when an order ends, or a release comes? | The commit names the order and the entry that it chose by, and is turned down | Cancelling the task, which a second janitor would not hear of |
| Is `copy` an order too? | No. Both go through `Drawer.run`, but a copy still ends with its caller and its token | A one-off order, which would change what `copy` promises |
| Who keeps a step that something else saved first? | The order extends it once. That comes before each expiry, so no outage or backlog can lose it | Extending what a source offers, which is too late for a mirror that lags. Or matching selectors in each commit, which would put the parser into the catalog's rules |
| A relative date in an order? | It is refused | Fixing it at the first day, after which the same words would be one order with two meanings |
| A source in maintenance? | Its account lists the steps, so only a field that it alone has holds anything up | Taking it for silent, which refused copies and raised the alert for the whole week |

## Measured

Figures are from a shared machine of 32 cores, except those of b4684777. These are from a machine that ran only the mirror's trials, on 22 cores, and the trial of eight sites beside them, on the other 10.

### Lag and catching up

`NSIDE=512 benchmarks/long_links/trial.sh DIR mirror:SECONDS` uses real TCP with 60 ms and 0.1% loss at 10 Gb/s, with TLS and unsealed fields. It catches up on 605 MB, and then follows a step of 50 MB each second.
The targets are half of plain TCP's rate, which we take on eight connections, and a lag of 10 s. One connection got 27 to 31 MB/s.

| Commit | The machine's load | Catching up, MB/s | Share of plain TCP | Steps followed | Median and longest lag |
| --- | --- | --- | --- | --- | --- |
| The first version | Not noted | 125 | 65% | 25 | 2.3 s, 3.0 s |
| 8e5d401a, with logging | 33 to 52 | 103 | 55% | 15 | 3.2 s, 5.9 s |
| eda2cb8a | 22 to 53 | 80 | **40%** | 60 | 6.3 s, **11.2 s** |
| eda2cb8a | 53 to 115 | 34 | **24%** | 60 | **It fell 56 s behind** |
| eda2cb8a | 70 to 98 | 34 | **26%** | 60 | **One step was never seen** |
| b4684777 | Quiet | 124 | 62% | 60 | 2.2 s, 3.1 s |
| b4684777 | Quiet | 113 | 55% | 60 | 2.3 s, 3.6 s |
| b4684777 | Quiet | 123 | 62% | 60 | 2.5 s, 5.7 s |

The trial keeps a step for 15 s at the source and 7 s at the target. So the step that was never seen probably expired at one of them, but that was not checked.
Each round begins with four chunks on their way, and takes about 0.7 s to widen. Keeping the width between rounds was not tried.

### Many runs

The source selected all runs again for each one's offer. It now finds a run's steps only when the pass comes to it. `python -m benchmarks.mirror_of_many_runs` gives its gateway's CPU for 300 runs of two steps.
The first pair of trials ran side by side, and the others in turns.

| | Copying | Comparing all again, as after a restart |
| --- | --- | --- |
| Before | 33.5, 32.1 and 33.5 s | 27.0, 24.0 and 26.2 s |
| After | 9.0, 9.6 and 8.7 s | 1.6, 1.0 and 1.6 s |

Each offer still matches the selector against all variables, and `copy` still selects everything for each run.

### Reading

| Trial | Result | Target |
| --- | --- | --- |
| `benchmarks.copied_run` on 8e5d401a, three side by side | A point of a copied run took 1.13 to 1.18 times the CPU at its source, and 1.05 to 1.09 times at the copy. No values crossed | 1.2 times |
| `benchmarks.site_trouble` on eda2cb8a, once | None of 14,400 requests missed. The p99 went from 119 to 121 ms with a site killed, 190 to 215 paused, 312 to 216 emptied, and 149 to 155 at 2 s | At most doubled |
| The same on b4684777, once | None of 14,400 missed. The p99 went from 76 to 82 ms with a site killed, 79 to 85 paused, 80 to 86 emptied, and 76 to 81 at 2 s. The worst request took 216 ms | At most doubled |

A holder that is 2 s away costs a point, a mean or a download 2.0 s in the simulator, and reads nothing if a nearer site has a copy. That round trip is the least that lets a request see all that was acknowledged before it.
To spare it, each write at the source would have to wait for the mirror's site, or safety would rest on leases and so on clocks. Neither was built.

### Giving way

In the simulator, a mirror drew 63 MB over a link of 10 MB/s, while an analyst asked for points over the same link. A point takes 62 ms when the link is idle.

| | A point's median wait | The mirror's time |
| --- | --- | --- |
| As built | 107 ms | 8.3 s |
| If it ignores the link's queue | 1,469 ms | 8.0 s |

## What was asked, and what shows it

Scenes are in `tests/simulation/`.

| Requirement | Evidence | Verdict |
| --- | --- | --- |
| A site in trouble costs other requests nothing, and is reached through any gateway | `site_scenes`, and the trial of eight sites | Met, except that the first requests pay up to 0.2 s. `keys`, and requests that name no run, wait for every site |
| A request sees what was acknowledged, and asks every holder | `site_scenes`, `copy_scenes` | Met |
| Summaries outlast restarts, and fill in keys | `site_scenes` | Met |
| A run is read once from the nearest copy, another site finishes, and rivals get `Conflict` | `copy_scenes` | Met |
| A mirror follows changes, refills losses, survives cuts, and keeps to projects and quotas | `mirror_scenes`, `test_mirror_commands.py` | Met |
| It gives way to analysts | The scene above, with its control | Met for the link. Nothing tests it for disks or CPU |
| Status, metrics and an alert show the lag | `test_monitoring.py` fires the alert and clears it | Met, since [1349](bugs/1349-caught-up-before-a-first-step.md) was fixed |
| Maintenance, and a week of it in the manual | `maintenance_scenes`, `test_maintenance_week.py` | Built. [Its own entry](maintenance.md) has the limits |
| `usage` | `usage_scenes`, `test_usage.py` | Met |
| A subscriber's cost follows its events | `test_many_runs.py` | **Partly.** Each call [still pays a little for each run](many-runs.md#what-is-left) |
| The four scripts and their controls | All eight passed, on eda2cb8a or 8e5d401a | Met then, and not run again |
| Eight sites | The table above | Met |
| A mirrored point costs at most 1.2 times | The table above | Met on 8e5d401a, and not run again |
| A lag within 10 s, and half of TCP's rate | The table above | Met three times of three on a quiet machine. Missed on an overloaded one |
| The model and the promise check have mirrors, releases and maintenance | `checks.histories --mirrors --maintenance`, `checks.simulation --mirrored` | Built. Of 40 new simulator seeds, one found [1540](bugs/1540-listing-as-a-maintenance-ends.md) |

## Wrong guesses

- I let `caught_up` be the present time wherever a site was not known to hold the run. But the gateway's knowledge [could be out of date](bugs/1349-caught-up-before-a-first-step.md).
- I took a call over a cut link to fail. It hangs, so the mirror named no trouble, and a read would have kept its turn.
- An id that hashes the selector made orders safe to repeat, but [gave the selector away](bugs/1220-mirror-shown-to-a-namesake.md).
- I let a mirror leave the expiry of present steps alone, so that a restart would not renew them all. That [lost steps early](bugs/1221-mirror-keeps-a-shorter-expiry.md).

## Usage

Each gateway counts its own answers in a file for each day, so a read writes nothing to the catalog. A row is one analyst's requests for one set of runs. So a request counts once for a project, and hidden runs can be left out afterwards.

The first version kept 90 days in memory, and dropped the oldest beyond 300,000 rows. But a row can have thousands of runs, and one analyst could have pushed out every day in silence.
Memory now has only the last 30 s. A day's room is counted in runs, and a full day says so.
Counting, timed by itself, takes 18 µs for an answer with one series, 39 µs for three runs of four, and 20 ms for 2,000 runs.

## Corner cases

These rare cases complete [Mirrors](../docs/mirrors.md) in the manual. They describe the lake as it is now.

- A mirror gives its expiry only to runs that it may copy. Ordering it also extends withdrawn fields, unless their step was freed. Later uploads count the expiry from their own call, and a replay does not renew it.
- A mirror by name also keeps the target's fields whose keys a source serves under that name, whatever name they have at the target. It extends them once, when it would have copied them. If they have expired by then, it copies them.
- If the target has a different grid file from the source's, `trouble` says so. The mirrors of a site in maintenance are listed, with that as their `trouble`.
- A user sees a mirror if they are in all its owner's projects, or if it has runs and they may read them all. Otherwise only the target's admins see it, without its selector and runs. Only those who are in all its owner's projects see the cause of its `trouble`.
- In `usage`, a request's bytes are those before any conversion to another format, and are divided by the runs' numbers of series. A point with `nearest="valid"` can take several requests, and each `result` of a subscriber takes one. A run takes room in a gateway's counts again for each set of runs that it is asked with.
