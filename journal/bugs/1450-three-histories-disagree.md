# 1450. Three of the last 5,000 histories disagree

**Status.** Open. None is traced, so each may be the lake's fault or the model's. All three repeat.

**Found by.** `python -m checks.histories --seeds 180000:185000` on cb1e0f80. `--seeds 181866:181867` plays one.

| Seed | The calls that seem to matter | What the model objects to |
| --- | --- | --- |
| 181866 | Attempt 2's field is withdrawn at Lynx. Both sides of a cut then add another variable to that step, with the same attempt. The cut heals, and the day is reinstated | The withdrawn field is not readable again |
| 180963 | A copy at Orca is extended by a release and then replaced there, after a restart has hidden one of its two days | The new field of the hidden day is readable after the model's expiry for it |
| 181053 | Orca has a waiting part when it is cut off. Behind the cut, that attempt restarts one member and sends the last part. Lynx has saved the same field meanwhile | A subscriber hears of the field at Orca, of its withdrawal at Lynx, and of the field at Orca again |

**Fix.** None yet. Begin with 181866, since a field that should be readable is not.

**Shorter histories**, in the same order, for `--calls`:

```
ingest members=2 params=165 days=3 site=orca attempt=1; ingest members=2 params=167 days=3 site=lynx replace; withdraw members=2 params=167 days=3; cut site=lynx; ingest members=2 params=165 days=3 site=orca attempt=2; heal; reinstate members=2 days=3
ingest members=2 params=167 days=2 site=kestrel; ingest members=2 params=167 days=2 site=lynx replace; restart members=2 days=2 site=kestrel attempt=3; ingest members=2 params=167 days=2 site=orca expires=1 replace; wait
part members=2 params=167 days=3 site=orca attempt=1 part=1; ingest members=2 params=167 days=3 site=lynx again; ingest members=2 params=165 days=3 site=orca attempt=1; cut site=orca; restart members=2 days=3 site=orca attempt=1; ingest members=2 params=165 days=3 site=lynx attempt=2; part members=1 params=167 days=3 site=orca attempt=1 part=0; heal
```
