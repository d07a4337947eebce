# 1707. A restart with no date hides a silent site's forecasts

**Status.** Fixed.

**Found by.** A model testing several sites.

**How it showed.** A restart that fitted five operational forecasts was refused while their site answered. While it was down, the call was taken, and hid steps of all five.

**Cause.** If no site that answered had a forecast, the restart meant every forecast. A `time` alone also counted as a date.

**Fix.** With no date, a restart means the one stored forecast, and only if every known writer has answered. Otherwise it is refused.

**Cost.** None.

**Tests.** `a_restart_with_no_date_never_takes_several_forecasts` in `tests/simulation/restart_scenes.py`.
