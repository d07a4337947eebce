# 2591. A slow request holds back all freeing

**Status.** Open. Nothing is lost, and no answer is wrong.

**Found by.** A model fixing [1641](1641-upkeep-waits-after-a-power-cut.md).

**How it showed.** While a client reads a download slowly, a run that is saved later keeps its space after its expiry. It goes when the download ends, so after `request_deadline` at the latest.

**Cause.** A gateway tells only the oldest entry that any of its calls has pinned. Some calls pin an entry and then read later ones, so a pin does not bound what they need.

**Fix.** None has been tried. A planned request could tell its entry apart from such pins, and count as a kept snapshot does.

**Cost.** None so far.

**Tests.** `a_slow_download_holds_no_later_run` in `tests/simulation/open_upkeep_scenes.py` is expected to fail.
