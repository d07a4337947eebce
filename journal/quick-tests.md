# Quicker tests

**Problem.** A full run took half an hour on 32 cores, after five minutes of setting up. Twelve workers each took whole files, and three files of the simulator took 17 to 21 minutes each.
One run of 14 workers, on a machine with a load of 50 to 80, added up to 373 minutes of workers' time. A worker kept 1.3 cores busy in the first minutes.

## What each change gains

| Change | Before | After |
| --- | --- | --- |
| Bytecode is written even where `PYTHONDONTWRITEBYTECODE` is set | 5.5 s of CPU to start four servers | 2.7 s |
| No garbage collection while a server imports its modules | 1.27 to 1.54 s of CPU for a gateway's imports | 0.95 to 1.17 s. A node's gain is within the noise |
| The kernel's 52 files are compiled side by side | About 70 s | 15 s |
| pip, the programs and the peers' packages are fetched side by side, and mypy runs beside the tests | One after the other | The programs' 60 s, the peers' 19 s and mypy's 77 s are hidden |
| An unchanged checkout is not installed again | The kernel was built on every run | Not built |
| Long files' tests are handed out singly, the longest first, to 24 workers | The longest unit took 1,287 s | 417 s |

All these were measured on the loaded machine. A file under 90 s stays whole, since its tests often share cached work, and so do tests that share a fixture of their module.
`tests/durations.txt` has the times, and `tests/ordering.py` says how to record them again. Stale times only cost speed.

## Which tests `--quick` runs

Five minutes hold about a quarter of the suite. It runs every changed test file, the cheapest tests for 5% of the suite's time, and the most related files for 18%.
Coverage would hardly rank them, since a point runs 170 files and a step 190. So files are ranked by the rare words that they share with the changed lines (TF-IDF).

We judged that on 60 past commits that changed the source and also had to change existing lines of tests. The choice saw only the source's change, and the tests as they were before it.

| Shares for the cheapest and the related | Of the tests in the 120 files that had to change | Of all tests |
| --- | --- | --- |
| 22% and none | 64% | 89% |
| 12% and 10% | 79% | 85% |
| 8% and 14% | 82% | 82% |
| 4% and 18% | 85% | 77% |
| None and 22% | 86% | 43% |

On 60 other commits, the folder of the same name held 40% of such files among 17% of all, and the words' first 15% held 71%.
So `--quick` misses about one related test in seven, and it leaves out the eleven or so longest tests unless their own file changed. It does not replace a full run before a release.

## What was not built

- **Forking servers from a preloaded parent** would save a fifth of the suite's CPU, by our estimate. But a restart would be far quicker, which changes what every fault test meets, and hooks in a server's environment would need a second path.
- **Fewer imports.** A gateway's second is spread over 1,280 modules. The largest single cost is aiohttp's loading of the system's certificates, at 5%.
- **Several pips at once** were not tried, since each would read the others' half-written metadata. One pip's two minutes remain.
