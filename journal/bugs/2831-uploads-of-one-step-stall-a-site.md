# 2831. Each further upload of a step takes longer

**Status.** Fixed.

**Found by.** A model following up [2830](2830-extend-of-many-uploads-stalls-a-site.md).

**How it showed.** One step was saved in 520 uploads, a level at a time. The later ones held the gateway's event loop for seconds, and the job had not ended after seven minutes. Version 0.4 took about 0.1 s for each of 200.

**Cause.** Format 6 ranked every stream of the step five times for each upload, and each ranking went through all the step's claims.

**Fix.** Overlaps are looked for only in streams that have the upload's variables, and mixing only where a lower attempt has written. An unnumbered upload no longer lists what its step holds.

**Cost.** A numbered upload still ranks each stream of its step once, at about 0.4 ms each.

**Tests.** `test_an_upload_costs_little_for_each_earlier_upload_of_its_step` in `tests/simulations/test_long_histories.py`.
