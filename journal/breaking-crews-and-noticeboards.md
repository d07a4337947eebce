# Breaking crews and noticeboards

A model that wrote none of this code tried to make the changes since 32c2e708 lose data or answer wrongly. It then read the changes to the fault checks.

**No run lost a field, gave a wrong or stale value, or served an outsider or a revoked token.** None was repeated.
The runs took three to nine minutes each, on one shared machine at a load of 50 to 170. So they show little about rare races.

## The runs

All had real processes and etcd.

| Check | Commit | Seed and options | Size | Result |
| --- | --- | --- | --- | --- |
| [crowds.py](breaking-second-copies-and-tracks/crowds.py), with TLS | 3ce8c874 | 4101 | 25 faults, 229 changes, 11,740 answers | Passed |
| The same [in overload](breaking-crews-and-noticeboards/flood.patch): 150 more analysts, with all gateways on one core and all nodes on another | 7ea57c4a | 4103 | 10 faults, 35 changes, 7,694 answers, 10,459 refusals for overload | Passed |
| [siblings.py](breaking-format-7/siblings.py), [aimed at the noticeboards](breaking-crews-and-noticeboards/boards.patch): each fault kills or pauses one to three supervisors and up to two gateways of a site | 3ce8c874 | 4102 | 22 faults, 2,598 reads after a change, 1,053 refusals of a token just revoked | Passed |
| `checks.promises --tls --popular --nodes 5 --timers short` | 7ea57c4a | 20004104 | 29 faults, 6,202 calls | Passed |
| The same with `--flash`, and twelve faults of processes, disks and the catalog | 609be367 | 20004105 | 19 faults, 3,117 calls | Passed |

Running the tests [under provocation](steady-tests.md#a-hunt-by-kinds) found one old hang, [4100](bugs/4100-a-first-heartbeat-waits-for-itself.md). It also found three faults of these changes, all since fixed: the links' proxy carried no bytes, a scrape waited too long for a silent catalog, and a plain install could not write CSV.

## The changes to the checks

These are the commits from 32c2e708 to a61ffc0f that change `checks`, or the tests of promises, the simulator, failures or compatibility.

| Commit | Verdict | Why |
| --- | --- | --- |
| 2de7cdb1 | **Weaker** | A read's calls to its siblings crossed the simulated network, and met its cuts and pauses. Its calls to the boards do not, and no two boards are ever away together. The simulated boards also forget whenever a gateway starts, which real ones do not. New tests in one process cover every pair of boards, and the test of an added gateway went with its delay |
| 255730a1 | As strict | The simulator gains an alarm. Its processes always have a processor, so no seed reaches a starved crew |
| f873c2e8 | As strict | The scene demands three holders and a finished drain, where the drained node kept a fourth copy. It gains a case without expiry |
| a6e49ffd | As strict | The scene keeps its bounds, and checks values where it counted them |
| 1b8b7b59, 6d2badfa, adc8ea86 | As strict | They follow moved code. Every name that a scene replaces still exists |
| a61ffc0f | Stricter | That scene now has one thread, which both reads need. Its slow cut ends when its caller leaves, and the bounds stay |
| ceea6a10 | Stricter | An expected failure must now pass, and two more runs must keep their gaps. The test of its remedy went with the bug |
| 1a88d00a, aade2cef, b34a9b55, dfdf0ebb, 3c6049fe, bbce0179, 49e28dec | Stricter | Each adds a scene |

Four are the reviewer's own, and so have no independent verdict here.

| Commit | Change |
| --- | --- |
| fde9b96e | Counters that must be nil are read after fresh heartbeats |
| 7c2c7fb7 | It adds the test of bug 4100 |
| b456600c, fa97a35c | The workload of one planted bug mostly has JPEG fields, which alone can show it. So that test no longer suggests that the usual workload has any, and one run of it had none |

The sleep that [the last review](breaking-second-copies-and-tracks.md#still-weaker) found in `test_waiting_stripes.py` is now a condition.

## Not tried

- Separate machines, real power cuts and cuts within a site. So no gateway was cut off from only some boards, except in one process.
- Mirrors and maintenance, upgrades, imports, and statistics other than maxima and those of the promise check.
- Simulator seeds beyond those of the tests, and any change of the source after 609be367.
