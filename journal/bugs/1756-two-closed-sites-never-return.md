# 1756. Two closed sites never return

**Status.** Fixed.

**Found by.** A model testing several sites.

**How it showed.** Behind a cut, each of two sites saved a higher attempt of the other's step, and both closed. Neither could end its maintenance.

**Cause.** Each had to ask the other for its bytes before it could take the news, and a closed site refused that.

**Fix.** An upload hides nothing that it has not compared, so taking news needs no other site.

**Cost.** Different bytes from behind a cut are rivals until a user chooses.

**Tests.** `two_sites_with_each_others_higher_attempts_return` in `tests/simulation/account_scenes.py`.
