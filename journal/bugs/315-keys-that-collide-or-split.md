# 315. Keys that collide or split, and a stale end of a period

**Status:** open.

**Found by** a model reading the journal's open leads.

**How it showed.** Without MARS keys, an analysis and step 0 get one key, and the second is refused. A series splits if its centre changes the generating process. A total over steps 48 to 72 whose date was moved a day on keeps its old period.
The same keys on a second grid are saved, and a request that worked is then refused until it names a grid.

**Cause.** A key must follow from one message alone. ecCodes leaves a period's stated end as it was when the date is set, and real files state ends that differ from their steps. The grid may change along a series, so it is part of the key.

**Fix.** None yet. Each fix renames fields that are stored, or refuses what the manual allows. Only the stale end gives a wrong answer, and it shows as the key `endoffset`.

**Cost.** None.

**Tests.** `tests/client/test_open_doubts.py`, as expected failures.
