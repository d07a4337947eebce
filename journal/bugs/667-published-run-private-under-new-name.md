# A published run is private again under another stream name

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Publishing is for the whole run and for good, and no answer is silently incomplete. A project's run of three steps was published by a selector, and three more steps were saved with another `stream`. An outsider's `date=all` gave three steps as whole, while members got six. The receipt did say that the new stream was not open. After a rescue, writers must use new stream names, so every published run meets this. The last release did the same.

**Cause.** `RunRecord.published` holds stream names, and `_Chooser._decide` in `gateway/writing/committing/owners.py` publishes a new stream only if its own name is among them.

**Fix.** A new stream is published if all its runs are: under every name that they have at this site, or else under any name elsewhere. Each start of an operational forecast is a run, so it is judged by the streams that have its steps, and other sites are asked for theirs. A name that is open only for that reason takes no other start until it is published itself. And a start that has begun as private is no longer opened by a published name.

**Cost.** One more call to the other sites when a start is new to its stream, in a project that has published such forecasts. Streams that an earlier release left private need another `publish`.

**Tests.** `test_a_published_run_stays_published_under_another_stream_name` in `tests/cluster/failures/test_after_a_rescue.py`, and `test_a_published_forecast_alone_stays_so_under_another_name` in `tests/cluster/simulations/test_amending.py`.
