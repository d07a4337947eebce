# 304. An ensemble's mean counts a spread, or half of the members

**Status:** fixed.

**Found by** a model that tried inputs of the kinds that users report.

**How it showed.** Members of 280, 282 and 284 K had a mean of 212 K, since `number=all` took in the stored spread. Negatively perturbed members were left out, or averaged apart.

**Cause.** `all` matches fields that lack the key, and the planner dropped any key that seemed to follow from the member. The key `ensemble`, which only some members have, lost to the exact match.

**Fix.** Under a statistic over members, the judge leaves out what is no member, unless the request names it. The planner pools only series of one kind, and tells members apart by number and role.
A plan that an older process would make differently travels under a tag of format 4, which that process refuses. The first fix failed on an empty answer (623).

**Cost.** Such statistics of mixed fields need every site and the client upgraded. Plain ensembles do not.

**Tests.** `tests/reductions/test_regions_and_members.py`.
