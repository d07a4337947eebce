# 1745. Free undone by an earlier extension

**Status.** Fixed.

**Found by.** A model testing several sites.

**How it showed.** A closed site's run was extended and then withdrawn with `free`. The site kept the bytes for the year. The same order lost the extension of a field that was reinstated afterwards.

**Cause.** The site applied all orders, and then all extensions.

**Fix.** Each extension notes how far its runs' records had come, and is applied at that place. One that arrives after a `free` counts up to `free_at`, and in full if the step is reinstated.

**Cost.** None known.

**Tests.** `free_follows_an_earlier_extension` in `tests/simulation/backlog_scenes.py`.
