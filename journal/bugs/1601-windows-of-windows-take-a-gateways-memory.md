# 1601. A window of a window takes over a gigabyte at the gateway

**Status.** Fixed.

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

**Cause.** The plan lists a field once for each window that holds it, and the limit allows 10 million such entries. Dividing it into batches made about eight more arrays of that length, and a request did that on two threads at once.

**Fix.** Plans of over a million entries are made one at a time, in the queue for large work. Their numbers are kept in 32 bits, and the arrays are changed in place.
We did not give each window by its two ends, since nodes of both formats must read the same jobs.

**Cost.** Large plans wait for each other. A running request at the limit still holds about 200 MB.

**Tests.** `test_two_long_windows_take_bounded_memory` in `tests/reductions/test_memory_of_a_request.py`.
