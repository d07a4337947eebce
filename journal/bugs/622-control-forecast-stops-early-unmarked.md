# An ensemble whose control forecast stops early is called whole

**Status:** fixed.

**Found by:** a model testing the clients and connectors.

**How it showed:** In the newest or only run of an ECMWF ensemble, the control (`type=cf`) stops at step 24 and the other members go on to 48. `type=cf/pf, number=all, step=all` is answered as whole. So is `date=all` when the newest or the oldest run has no control at all. The same gap in a perturbed member is refused, and `ensemble-mean`, which counts the control as member 0, refuses such a run.
Silently incomplete: 32 of 36 fields come as a whole answer.
docs/requests.md says that a requested member which starts late or stops early is missing for the rest of the run.

**Cause:** By reading: a family (`query/completeness/members.py`) is the series that differ only in member and level. The control differs in `type` and has no `number`, so it is judged as a run of its own, which may still be growing. Only statistics use `are_members` (`model/ensembles.py`).

**Fix:** The control belongs to the family of the perturbed members, so it shares their schedule.

**Cost:** an answer whose control stops early is now refused or marked.

**Tests:** `tests/client/test_ensemble_gaps.py`: `test_a_control_that_stops_early_is_missing`.
