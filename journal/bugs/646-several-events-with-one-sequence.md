# A change of several events holds a cursor, and a sequence skips some of them

**Status:** fixed. It was never released: the fix of 221 caused it.

**Found by:** a model testing the fixes to subscriptions.

**How it showed:** One upload replaced `t` at 500 hPa and `u` at 850 hPa, which no one selector fits. A consumer that acknowledged one event in each run got the same event for ever. One that resumed by `sequence` never got the second.

**Cause:** A position notes the heard events of an unfinished change, but a cursor kept only its bookmarks. A sequence counts changes, and not events.

**Fix:** A position notes those events by log, and a cursor keeps them from format 4 on. A sequence that several events share is refused, and the message gives the ways on, with the position after them all.

Numbering each event was dropped. How a change is split depends on which other fields are live, so the numbers would shift under a subscriber, and those that were given earlier would too.

**Cost:** To resume by a sequence takes one more look at the sites. A change is now split by the fields that the subscriber has, and not by those that are live, so an expiry no longer makes one event of several.

**Tests:** `tests/cluster/simulations/test_events.py` and `test_cursors.py`.
