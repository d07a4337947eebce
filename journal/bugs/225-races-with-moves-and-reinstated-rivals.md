# 225. A read that races a move, and a reinstated rival

**Status:** partly fixed.

**Found by** a model reviewing the code.

**How it showed.** A field that was reinstated while another site held other bytes for it was not noted as a rival, so either version was served as whole while the other site was silent.
By reading, `date=all` may also drop steps at a run's ends if it reads the target before a copy, and the source after the withdrawal that follows.

**Cause.** Sites compared only newly saved steps. Withdrawals are not among the urgent facts by which an answer finds that one site's result lags.

**Fix.** Reinstated steps are compared too. The race stays open, and was not reproduced: a whole copy and a withdrawal must fall between two sites' reads of one request.
The fix to try is to make such withdrawals urgent, and to compare them in `_lacks` even for a site that delivers nothing.

**Cost.** Reinstated steps are read once more for their digests, if another site has steps at those times.

**Tests.** `tests/cluster/simulations/test_reinstated_rivals.py`.
