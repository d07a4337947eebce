# 1601. A window of a window takes over a gigabyte at the gateway

**Status.** Open. No answer was wrong, and no process died. A gateway with little memory could be killed by the system.

**Found by.** A model that ran [random chains of indices](../breaking-native-reads.md) on real processes, and read each process's peak memory.

**How it showed.** Ingest 1,281 daily fields, and ask for one point with `partial=True` and:

```python
reduce = [
    {"time": "mean", "window": 91},
    {"time": "mean", "window": 91},
    {"time": "mean", "period": "year"},
]
```

| Windows | The gateway's peak at 5f5a1192 | At c58878a0 |
| --- | --- | --- |
| 5 and 365 | 236 MiB | 236 MiB |
| 31 and 91 | 554 MiB | 559 MiB |
| 91 and 91 | 1,296 MiB | 1,223 MiB |
| Six such requests at once, by one analyst | 2,349 MiB | Not tried |
| 31 and 365 | `TooLarge` | `TooLarge` |

Each was measured once. Over 200 random chains on 3,072 cells, asked one at a time, the gateway's peak was 2,898 MiB.

**Cause.** The memory was not traced. The plan lists a field once for each window that holds it, and the limit allows 10 million such entries. The peaks above come to about 130 bytes an entry.

**Fix.** None yet. A plan could give each window by its two ends, or a large plan could be made in the capped child process that large outlines use.

**On one machine.** A reader's one point with two windows of 91 steps takes the gateway's peak from 108 to about 670 MiB, for four numbers. `test_two_long_windows_take_little_memory` in `tests/reductions/test_memory_of_a_request.py` is expected to fail.
