# 1642. The model expects a late part to be taken during a maintenance

**Status.** Fixed. The model was right. Nothing was lost, and no answer was wrong.

**Found by.** Seed 257214 of the histories with `--mirrors --maintenance`, on 178e7131. It shrinks to:

```sh
python -m checks.histories --seeds 257214:257215 --calls 'part members=2 params=165 days=3 site=orca attempt=1 part=0; ingest members=2 days=3 site=lynx attempt=3 again; close members=2 days=3 site=lynx; part members=2 params=167 days=3 site=orca attempt=1 part=1 again'
```

**How it showed.** Attempt 3 saved a step at a site that then closed. The last part of attempt 1, with the same bytes, got `Conflict` at another site, and the error named attempt 3. The model expected no refusal.

**Cause.** One part cannot be compared by its step's checksum, so its bytes counted as new.

**Fix.** The account [carries digests](../what-a-closed-site-is-owed.md#comparing-with-a-closed-site).

**Tests.** `test_a_late_part_with_a_closed_sites_bytes_is_taken` in `tests/simulations/test_returning.py`.
