# A hand-made position freezes a gateway

**Status:** fixed.

**Found by:** a model testing the storage core.

**How it showed:** A position of 10 kB that unpacked to 2,700,000 ranges, or a cursor with 100,000 sources, held up other users for 9 s.

**Cause:** A position could unpack to 8 MiB, each of its ranges was applied to the whole log in turn, and all parts of a cursor were moved at once.

**Fix:** A position has at most 50,000 sources and ranges, which must be in order. Ranges are searched, a large position shortens the reply, and a cursor moves 256 parts at a time.

**Cost:** A selector can follow at most 50,000 simulations, counted at each site.

**Tests:** `tests/gateway/test_merging.py`.
