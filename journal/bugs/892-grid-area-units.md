# Cell areas in other units count as square metres

**Status.** Fixed.

**Found by.** A model reviewing input and statistics.

**How it showed.** With `radians^2`, a global sum was 720 for 5.1e14.

**Cause.** Units were told by their first letters, whatever the variable was.

**Fix.** Angles, lengths and areas each have a table of units, and others are refused. A units library would have been a new dependency for ten units, and knows no radius of the Earth.

**Cost.** Areas without units still count as m².

**Tests.** `tests/client/test_doubtful_files.py`.
