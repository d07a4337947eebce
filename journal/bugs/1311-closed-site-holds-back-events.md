# 1311. A closed site's version from behind a cut holds back events

**Status.** Open.

**Found by.** Random histories with `--mirrors --maintenance`, seeds 163188, 163984 and 170073.

**How it showed.** Both sides of a cut saved a step, and one of them went into maintenance. A restart hid the step, and a subscriber was not told during the maintenance. After a higher attempt's upload, it got `Unavailable`, though another site had had the same bytes. We did not test whether those events come on the site's return, as they should by the code.

**Cause.** By reading: one attempt's withdrawal stands for the copies of a version, but not for another version, even with the same bytes. So the subscriber waits for the closed site's log.

**Fix.** None yet. Letting it stand for every version that the attempt hides also changes what is told without maintenance, and needs a long run of histories.

**Tests.** `python -m checks.histories --seeds 163188:163189 --mirrors --maintenance` shows it.
