# 1141. Filled-in keys were not judged in answers about simulations

**Status.** Fixed. It was a gap in the promise check, and no wrong answer was found behind it.

**Found by.** [A reading of the checks](../checks-at-the-full-site.md).

**How it showed.** A whole answer about a restarted or corrected run could go without a site and name no keys, or be for `all`, and pass.

**Cause.** 39f10cf6 gave its excuse to both kinds of read, and its new rule to only one.

**Fix.** Both have the rule.

**Cost.** None.

**Tests.** `test_a_whole_answer_without_a_site_names_its_keys_and_is_not_for_all` in `tests/promises/test_judge_answers.py`.
