# 2089. Total garbles units

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** The total of `kg.m-2.s-1` has the units `kg.m-2.`, which UDUNITS cannot read.

**Cause.** By reading: `units_times_seconds` in `model/meaning.py` cuts text out of the units without parsing their operators and powers.

**Fix.** None has been tried.

**Tests.** `test_a_total_has_sound_units` in `tests/cf/test_values_of_real_files.py` is expected to fail.
