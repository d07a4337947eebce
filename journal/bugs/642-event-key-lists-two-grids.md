# An event's key lists two grids, and asks for fields that never were

**Status.** Fixed. It was never released: the change that made events name exactly their fields caused it.

**Found by.** The short fault run `slips`, which failed twice with "a step acknowledged earlier is called absent".

**How it showed.** A subscriber extracted a step by its event's key, which had `gridspec=h8-nested/h8-ring`. The answer listed the step as both `expired` and `absent`. The records of both runs were gone before they could be read, so the cause was found from that symptom and then reproduced.

**Cause.** It takes a step with parameters on different grids, and one of them saved for the same time on a third grid, as after an expiry. To leave that one out, `narrowed` listed the step's grids. But such a request asks for each parameter on each grid, so those combinations that were never written were rightly `absent`.

**Fix.** An event's key lists several values of a soft key only if each variable has them all. Where a readable field must still be left out, the change comes as several events.

**Cost.** One grouping of the variables, only for a step whose key must leave out others and whose fields differ in a soft key.

**Tests.** `tests/gateway/test_event_keys.py`.
