# 2041. Edr trajectory of means is null

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** An EDR trajectory with M values crosses NetCDF means that are stamped in mid-period, as all of CMIP's are. At the periods' starts the answer is 200 and not partial, but every value is `null`. At the stamps, which EDR's other answers give as `t`, it is 409. So no M gets the stored values.

**Cause.** `frontends/covjson/standard.py`, `_at_times` compares M with the stamps, while the request chose the fields by their starts.

**Fix.** A vertex takes the field that `valid` chose by its M, whatever that field's stamp.

**Cost.** An M at a stamp in mid-period is still refused as absent, as `valid` is.

**Tests.** `test_an_edr_trajectory_has_the_values_of_means` in `tests/client/test_every_format_agrees.py`.
