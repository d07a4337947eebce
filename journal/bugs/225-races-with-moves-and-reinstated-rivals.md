# 225. A read that races a move, and a reinstated rival

**Status:** fixed.

**Found by** a model reviewing the code. Holding back one link then showed the race every time.

**How it showed.** A field that was reinstated while another site held other bytes for it was not noted as a rival, so either version was served as whole while the other site was silent.
And `date=all` dropped steps at a run's ends, unmarked, if it read the target before a copy, and the source after the withdrawal that follows.

**Cause.** Sites compared only newly saved steps. Withdrawals are not among the urgent facts by which an answer finds that one site's result lags.

**Fix.** Reinstated steps are compared too. A site's result now names the last entry that withdrew anything asked for. Unless the entry gateway knew of that entry before it asked the other sites, it asks them again, since [695](695-withdrawals-make-a-site-unreachable.md) only for a listing.
Comparing ages would have needed clocks, and asking twice whenever anything is withdrawn would have slowed every read of a moved run.

**Cost.** Reinstated steps are read once more for their digests, if another site has steps at those times. The first request at a gateway that meets a withdrawal takes one more round trip.

**Tests.** `tests/cluster/simulations/test_reinstated_rivals.py` and `test_reading_during_a_move.py`.
