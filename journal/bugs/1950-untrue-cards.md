# 1950. Four kinds of card are untrue

**Status.** Fixed.

**Found by.** A model that used the web page in Chromium.

**How it showed.** The bar breaks where a run goes on at a second site the next day. A reinstated end is called "growing". Only the earlier of two expiries is shown. A seasonal forecast has other dates than From and To.

**Cause.** By reading: `cards.js` ends each site's bar at its last time, and shows `first_expiry` and valid times. `catalog.js` takes any later end for growth.

**Fix.** A bar reaches the next site's if that has the next step. The card shows the first and last expiry. The listing has `by_month` for seasonal means, and `last_saved`, which a reinstated end does not pass.

**Cost.** A forecast's runs share one schedule, which does not say how far one run had come. So a summary has each run's furthest step, if its stream has hidden any.

**Tests.** `test_the_bar_is_unbroken_where_a_run_goes_on_at_another_site`, `test_a_reinstated_end_is_no_growth_to_a_page_that_never_saw_it`, `test_a_card_has_both_expiries` and `test_a_seasonal_card_has_the_dates_of_its_plot` in `tests/frontends/test_page_is_true_to_the_lake.py`.
`test_the_listing_tells_how_far_a_forecast_had_come_before_a_withdrawal` is there too.
