# 2833. A released field is called superseded

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests against the promises.

**How it showed.** A step was taken over, copied and released. A request with `site` listed it as `superseded`, where the manual says `expired`, with the note of the release. The answer was marked partial, as it should be.

**Cause.** A release ranks below every other reason, since another site may have hidden the field since. So the reason of the site's own older version wins too.

**Fix.** A site gives a superseded field the reason of the version that it released later. The rank among sites is as it was.
The first fix also gave it to a variable that the released step had never had. Seed 3551 of the outside recorder found that. It also looked at every hiding of a run on each read, which `test_long_histories.py` caught.

**Cost.** None, unless a result lacks both released and superseded fields.

**Tests.** `test_a_released_field_is_not_listed_by_the_reason_of_an_older_version` in `tests/cluster/simulations/test_release.py`.
