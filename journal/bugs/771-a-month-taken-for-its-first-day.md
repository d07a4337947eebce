# A month is taken for its first day

**Status.** Fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** `valid=np.datetime64("2019-03")` gave only 1 March, with no mark.

**Cause.** A NumPy time of any unit was spelled as its first second, and a midnight as that day.

**Fix.** A year, month or week is refused for `valid`, with what to give. It may mean its first instant or all of it.

**Cost.** Such a value must be cast to days.

**Tests.** `test_a_month_is_no_valid_time` in `tests/query/test_valid_months.py`.
