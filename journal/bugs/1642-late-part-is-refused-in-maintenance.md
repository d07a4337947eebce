# 1642. The model expects a late part to be taken during a maintenance

**Status.** Open, and not judged. Nothing was lost, and no answer was wrong.

**Found by.** Seed 257214 of the histories with `--mirrors --maintenance`, on 178e7131. It shrinks to:

```sh
python -m checks.histories --seeds 257214:257215 --calls 'part members=2 params=165 days=3 site=orca attempt=1 part=0; ingest members=2 days=3 site=lynx attempt=3 again; close members=2 days=3 site=lynx; part members=2 params=167 days=3 site=orca attempt=1 part=1 again'
```

**How it showed.** Attempt 3 saved a step at a site that then closed. The last part of attempt 1, with the same bytes, got `Conflict` at another site, and the error named attempt 3. The model expected no refusal.
