# 3014. The page left things unsaid

**Status.** Fixed.

**Found by.** A model testing files, rights and the web page.

**How it showed.** It counted 32 of 120 withdrawn fields, and none beside a partial answer. It dropped 30 February, moved days of a second calendar without a word, kept an old error in front of a refusal, and unticked models whose members had other labels.

**Cause.** It asked before the year 1 and took the failure for an empty answer. The rest were cases that it lacked.

**Fix.** It stays within the years 1 to 9999, tells of a call that failed and tries again. Models are asked for by `only`. The others have a note or a message.

**Cost.** None.

**Tests.** `tests/frontends/test_page_tells_all.py`.
