# 2127. Correction joins another runs name

**Status.** Fixed.

**Found by.** A model trying to break a fix.

**How it showed.** No fault. Two runs are called `ctl` at two sites. A correction of one at the other's site goes under that site's `ctl`, and `withdraw("ctl", free=True)` then frees both. The joining is new; 00f00b94 frees both even with no correction.

**Cause.** The correction took a name that means another run at its site, and a name counted as one run's once any site had both under it. A `copy` joined them in the same way.

**Fix.** Such a correction gets `Conflict`, which says to send it to the other site or to give `stream`. Under its default name it would miss an `extend` of its run by name, as in [2128](2128-correction-of-withdrawn-field-leaves-name.md).
Changes by name also compare the runs by the sites at which their fields were first saved, so a copy joins nothing.

**Cost.** That refusal.

**Tests.** `test_a_correction_joins_no_other_run_of_its_name` and the two tests after it in `tests/cluster/simulations/test_names_of_corrections.py`.
