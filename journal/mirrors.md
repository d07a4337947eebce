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

## Measured

`NSIDE=512 benchmarks/long_links/trial.sh DIR mirror:25`: real TCP with 60 ms and 0.1% loss at 10 Gb/s, with TLS, on a shared machine. Every field was read back and checked. **This is one short run, from unsealed fields.**

| | Result | Target |
| --- | --- | --- |
| Lag behind 25 steps of 50 MB, one a second | median 2.3 s, longest 3.0 s | 10 s |
| Catching up on 605 MB, from the order on | 125 MB/s | half of plain TCP, which got 31 on one connection and 192 on eight |

A selector that fits many runs is dear, since the source selects them all again for each run's offer. With 300 runs of two steps, the first pass took 27 s of the source gateway's CPU, and comparing them again 24 s.
Idle, that mirror cost the target's gateway about 5% of a core. One call should offer several runs.

## Wrong guesses

- I took a call over a cut link to fail. It hangs, so the mirror named no trouble, and a read would have kept its turn.
- An id that hashes the selector made orders safe to repeat, but [gave the selector away](bugs/1220-mirror-shown-to-a-namesake.md).
- I let a mirror leave the expiry of present steps alone, so that a restart would not renew them all. That [loses steps early](bugs/1221-mirror-keeps-a-shorter-expiry.md).

## Usage

Each gateway counts its own answers in a file for each day, so a read writes nothing to the catalog. A row is one analyst's requests for one set of runs. So a request counts once for a project, and hidden runs can be left out afterwards.

The first version kept 90 days in memory, and dropped the oldest beyond 300,000 rows. But a row can have thousands of runs, and one analyst could have pushed out every day in silence.
Memory now has only the last 30 s. A day's room is counted in runs, and a full day says so.
