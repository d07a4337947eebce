# After a file that only goes further, the job's next `supersede` hides other variables

**Status.** Fixed. The fix of [680](680-supersede-with-a-repeat-opens-no-attempt.md) caused it.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** A run had three variables for two days. A job sent one variable's file, grown to
four days, with `supersede`. That opened an attempt from the third day, and hid nothing. The job then
sent the same file again, and the other two variables were hidden for good. So they were by a file
for another variable, or for another member. The last release hid nothing. The promise: `supersede`
that only repeats fields or adds variables hides nothing, and sending again is safe (B1, S9).

**Cause.** Once a job had an attempt, each of its files claimed every step from the file's first on.
That suits a restart, but not an attempt that was opened only to keep the old job out.

**Fix.** Such an attempt's claims carry another code for their job. While a job has only those, each
of its files is judged as if it were the first, but stays in that attempt. A file that does restart
the run makes it an ordinary attempt. Never letting an unchanged file move a restart back was
weighed: a restart's members that come out the same would have kept their old later steps.

**Cost.** Such a job's additions get `Unavailable` while a site of the run is silent, as its first
would.

**Tests.** `tests/cluster/simulations/test_growing_files.py`.
