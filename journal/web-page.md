# The web page, on OpenLayers and uPlot

## The problem

The page drew its own map and chart on canvases. Of the faults reported, those of the map and of phones were all things
that a library has: cities, borders, pinch, keys, taps. The others came from guessing what is stored
([listing](simulation-listing.md)), and from small pieces of arithmetic and state.

## Libraries

| Need | Taken | Considered |
| --- | --- | --- |
| Map | OpenLayers. It has plain longitude and latitude, a wrapping world, a labelled graticule, labels that give way, drawing and TopoJSON | Leaflet is smaller, but needs a plugin for four of those. MapLibre needs WebGL, workers and font files. Neither was built |
| Chart | uPlot: UTC axes, gaps, and series on different times | Chart.js needs a date adapter as well. Not built |
| Typed coordinates | Our own, in 25 lines | `geo-coordinates-parser` 1.7.4 refused 11 of our 15 spellings, `48.86, 2.35` among them, and read `-12.05, -77.04` as degrees and minutes, 5 km off |

The bundle holds only what is imported: 387 kB, or 118 kB gzipped. Map data adds 269 kB gzipped. It is committed, so
installing needs no Node. The policy still forbids markup from strings, but for the one letter by which OpenLayers
measures a font.

The hope was for much less code of our own. Map and chart together fell from 302 lines to 190. The whole went
from 1,149 lines and 48 kB to 1,122 and 57 kB, as links, retries, typed places and honest curves took the room.

## Decisions

- **The running mean** is an integral over exactly 365.25 days. Counting points gave 11 or 13 months, and spikes of up
  to 1 K. A seasonal range of 24 K now leaves 0.055 K, which is 29 February.
- **A period is drawn at its middle.** A seasonal mean's valid time is its month's end, which put March at 1 April.
- **Curves are split only where they must be:** where two values share a time, or periods differ in length. So ERA5's
  runs and a seasonal forecast's months each make one line, and GFS's 3-hour and 6-hour totals do not.
- **Gaps.** Asking `all` plots anything, but says nothing of a gap. A strict range refused a real file with steps 0 to 9
  and 48. The page asks strictly, and if nobody typed dates and the only reason is `absent`, shows the rest marked.
- **A download is the request again,** as of the plot's snapshot. If its count of fields
  differs from the plot's, it is dropped. Writing CSV in the browser would have been exact, but a
  second writer, and no help for NetCDF.

## What went wrong

- Rivers and borders showed in Britain only. Unwrapping Eurasia at the date line had moved it a whole turn, so it was
  drawn with the next copy of the world, over them. No test saw it; a screenshot did.
- OpenLayers also ends a polygon near the last corner. Its tolerance is now one pixel, and we close at the first corner.
- The year ticks of a ten-year plot on a phone were 1994 and 1999, until labels were allowed closer.

## The page stops thinking for the lake

A review in Chromium found some thirty ways in which the page misled or confused. The worst had one cause: the page
held an opinion of its own where the lake has one. It sent `..` for dates that it showed, drew a polygon as OpenLayers reads
it, called anything that was not found expired, and offered all fifteen choices of Show for every variable.

| Question | Taken | Considered, and not built |
| --- | --- | --- |
| Which dates are asked for? | The form's, to the minute, with the time of day beside each date. A member whose last day was withdrawn is now refused with the reason, where half its values had been shown as whole. A shorter run beside a longer one is marked partial, which is true of those dates | Bare dates, which would make every run that ends at noon partial. Inputs for date and time, which make the usual choice of a day harder |
| Which ground is shaded? | `POST /v1/place` returns the feature as a request reads it. Reference systems, the date line and the even-odd rule come with that, for one more round trip when a place is chosen. Drawn edges of over 179° get further corners, so that they have one reading | proj4 and the rule for the date line in JavaScript: a second copy, which is how the fault arose |
| Which statistics are offered? | The listing gives those that suit the meaning, and the periods that the fields can fill. The page adds only whether its dates hold a whole period. The demo's rain, which is one day in five, offers four, and all four are answered whole. Ten of fifteen had been refused | Asking `/v1/cost` for each. It would be exact, but is fourteen plans whenever a growing run gains a step |
| What of a period that the dates cut? | It is a ring, under the amber notice | Moving the form's dates to whole periods. It hides data, and changes dates that nobody touched |
| What if a site is silent? | The listing spells out the stored times, and the page lists them and the members beside `valid`, as one would on the command line. The answer is then whole, or names the missing dates | Sending `site=` with the sites that answer. It would also switch off the check for a restart at the silent site |
| Why is a ticked simulation gone? | The page asks for it once more, and shows the lake's reasons | |
| What is left after signing out? | Nothing, because the page loads afresh at its bare address. Clearing each part by hand would miss the next part that is added | |
| How is Cologne found? | GeoNames' other names in Latin letters: 108 kB gzipped, fetched only when no city's own name fits. Own names come first, so that a larger city's old name cannot take a smaller one's | |

`10,10;20,20` is refused, with both ways to write it. It is one point to those who write decimal commas, and two to the rest.

### What went wrong this time

- We took the rhythm in a site's summary to be current. It is told again only when a stream's steps double, so a list of times
  made from it left out a new time of day, and the answer would have been called whole. A test of a growing run showed that
  before the page used it. Times are now listed only if their count equals the steps that are stored.
- Spelling out the dates made a seasonal forecast partial: each `fcmonth` is a series, and was due over the whole range.
  `..` had hidden that. Such parameters now always have their runs listed.
- Listing GFS's periods, as members are listed, made each length due at every step. They stay `all`, so while a site is silent
  that rain is still refused, as is any series with a gap.

The page's own scripts grew from 59 kB to 73 kB, in 23 files where there had been 15.
