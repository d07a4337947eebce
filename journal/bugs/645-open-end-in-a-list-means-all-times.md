# An open end in a list of valid times stands for all times

**Status.** Fixed.

**Found by** a model testing the fixes to what is missing.

**How it showed.** `valid=../2000-01-02` was refused for declared steps that lie after that day. Without a declaration it gave the whole series, so a mean covered other times than were meant.

**Cause.** It was first blamed on the fix of 226, which only made it visible. A slash makes a list, and `..` alone is every time. The second, smaller fault did come from that fix: an open start made the declared steps before a run's first live one due, so EDR refused `datetime=../2020-01-03` where the release answered.

**Fix.** `..` beside other times is refused, and the message shows the range to write. Reading it as a range was rejected, since `A/B` is a list. An open window begins with the run's first live step.

**Cost.** A request that listed `..` beside other times must drop them, or write a range.

**Tests.** `tests/query/test_one_judge.py`. `tests/frontends/test_awkward_holdings.py` has EDR's case.
