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
- **A download is the request again,** with the end spelled out while the simulation grows. If its count of fields
  differs from the plot's, it is dropped and the plot is renewed. Writing CSV in the browser would have been exact, but a
  second writer, and no help for NetCDF.

## What went wrong

- Rivers and borders showed in Britain only. Unwrapping Eurasia at the date line had moved it a whole turn, so it was
  drawn with the next copy of the world, over them. No test saw it; a screenshot did.
- OpenLayers also ends a polygon near the last corner. Its tolerance is now one pixel, and we close at the first corner.
- The year ticks of a ten-year plot on a phone were 1994 and 1999, until labels were allowed closer.
