# A deploy from an old backup brings back a replaced secret

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The deploy overwrote every machine's secret. After a restart a stolen token read a private run again.

**Cause.** Nothing compared the folder's secret with the machines'.

**Fix.** Each config lists digests of the secrets and authorities that the lake has had. `federation init` already gets the machines' configs, and refuses a folder that lacks the latest.

**Cost.** The lists begin with this release's first deploy.

**Tests.** `test_a_restored_folder_brings_back_nothing_that_was_replaced` in `tests/security/test_redeploying.py`.
