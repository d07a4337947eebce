# 1863. A site works beside too old a release

**Status.** Fixed.

**Found by.** A model running the scripts of earlier bugs.

**How it showed.** A site of 0.2 was left running beside an upgraded one. A job restarted there and went on at the upgraded site. Five acknowledged days were hidden when the old site was upgraded.

**Cause.** The manual forbade the mixture, and nothing prevented it. The upgraded site could not learn of the old site's restart.

**Fix.** A process refuses every call from a release before format 5, and its own calls are marked so that those refuse them. That alone only makes the old site silent, and the restart still comes late. So a gateway that has lately had such a call also changes nothing, and its error says what to do.

**Cost.** While such a process runs, upgraded sites take no writes. This ends once they are in format 6, so a stray old process cannot stop a lake that has finished its upgrade.

**Tests.** `tests/compatibility/test_earlier_releases.py`. It replaces `test_newer_statistics.py`, which demanded that six statistics be refused beside format 4. Now every request that needs such a site is.
