# 1540. Listing mirrors is refused as a maintenance ends

**Status.** Fixed. Nothing was lost, and no answer was wrong.

**Found by.** The simulator on b4684777: `python -m checks.simulation --seed 5450015 --seconds 40 --mirrored`. The other 39 seeds from 5450000 on kept every promise.

**How it showed.** `lake.mirrors("kestrel")` got `BadRequest`: "this gateway is at orca".

**Cause.** The client heard that the site was in maintenance, and sent its call to another site. That one no longer answered for it when the call came.

**Fix.** If such a call is refused, the client asks again whether the site is in maintenance. If it is not, the call goes back to that site.

**Test.** `a_listing_goes_back_to_its_site_if_the_maintenance_ends_on_its_way` in `tests/simulation/mirror_scenes.py`.
