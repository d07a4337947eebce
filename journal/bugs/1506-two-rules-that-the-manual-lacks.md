# 1506. Behind a cut, the lake follows two rules that the manual lacks

**Status.** Fixed, in the manual and the model.

**Found by.** Random histories that were drawn with more cuts.

1. A restart hides a silent site's field, and a higher attempt then sends that key. The step's other field, which has no number and outranks the restart, is not marked `mixed`. Read word for word, the manual marks it.
2. A higher attempt repeats one rival version, and so hides another. It then also hides a third version, which a silent site saved. The manual says that a replay leaves that one.

In both, the lake ends as it would have with no cut. So we think that the manual should change, and not the lake.

**Fix.** The manual has a sentence for each, and the model follows them. A reader who did not write the change found it formally weaker, but that it excuses no loss or wrong answer.

**The histories**, for `--calls`:

```
step members=2 params=167 days=1 site=lynx; cut site=lynx; restart members=2 days=1 site=orca attempt=7; restart members=2 days=2 site=lynx attempt=9; ingest members=2 params=165 days=1 site=lynx; ingest members=2 params=167 days=1/2 site=orca attempt=10; heal
ingest members=2 params=165 days=3 site=orca attempt=2; cut site=lynx; ingest members=2 params=165 days=3 site=lynx; heal; cut site=kestrel; ingest members=2 params=165 days=3 site=kestrel attempt=2; ingest members=2 params=165 days=3 site=orca attempt=3 partly; heal
```
