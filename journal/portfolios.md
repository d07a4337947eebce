# Portfolios

## The nearest cell that has values

A coastal city's own cell has no sea temperature. Which cells have values is in each field's bitmap, and the catalog knows nothing of that.

| Who finds the cell | Why not, or why |
| --- | --- |
| Each site, from its own first field | Sites could choose different cells for one series |
| The entry gateway, as for a mask | It would download and decode a whole field of each series, 100 MB at true size |
| The client, from an area around each point in every field | Many times the bytes, and `reduce` would have to follow the choice |
| **The client, from each series' first field. It then tells the sites where each point has moved on each grid** | It takes a few more round trips. HTTP's formats and Polytope get it too, since their workers are clients |

A cell for each series would suit land and sea parameters in one request, but an answer has one list of cells for each grid. So the series of a grid share the cell.
A cell for each field would follow sea ice, but then a series would not be of one place.

Discs grow fourfold from a quarter of a degree. A cell counts only if it is so far inside its disc that no cell outside can be nearer.
On one HEALPix field of 12.6 million cells, 29% of them land, every point got the cell that a k-d tree over the decoded field gave. Three runs each, over loopback on a busy machine:

| Points | Seconds, search included |
| --- | --- |
| One, 10 to 20 km inland | 0.03 to 0.07 |
| 36,438, at sea or up to 50 km inland | 1.0 to 1.9 |
| 50,000, up to 2,044 km inland | 28 to 29 |

The last is slow because its discs cover most of the globe. An older site ignores where points have moved, so the client checks each answer's cells.

## Files as people save them

About 70 files and DataFrames were tried. These gave a wrong answer without a word:

| Case | Now |
| --- | --- |
| A row that begins with `#N/A`, or with an id such as `#2` and has no coordinates, passed for a comment | An error names the line |
| A quote that is never closed swallowed all later rows into one name | Likewise |
| A row of formulas that no spreadsheet had calculated was blank, and was skipped | Likewise. So are formulas that are all saved as 0 |
| `48,86,2,35` under `lat,lon,,` was 48°N 86°E | Likewise |
| Ids that Excel had rounded to `1.23457E+11` were all alike | Likewise |
| The id 007, kept as 7 in the format `000` or as `="007"` | It is 007 |

UTF-16 was refused, and is now read. Windows' own code pages are still refused by name, since a wrong guess would garble the names.
Three cases cannot be told from a sound file: swapped coordinates that all stay within 90°, unquoted decimal commas that spill into titled columns which the row leaves out,
and a last station that is called "Total".

## 50,000 points over 30 years

[The figures](earlier-figures.md#a-portfolio) are from `benchmarks/portfolio.py`. We expected reading the file or sending the names to be the worst part. Both were small.

| Gap | Change | Before | After |
| --- | --- | --- | --- |
| Putting 548 million values into the order asked took one thread up to four times as long as fetching them | Four threads, which share the page faults | 5.0, 12.6 and 15.3 s | 3.1, 4.1 and 6.5 |
| The same through the lazy view | The same | 18, 21 and 31 s | 13, 15 and 18 |
| Reading the CSV studied the column's title for every cell. One run each | Once for each title | 1.7 s | 0.6 |

The first two rows were timed alternately. Their spread is the VM's: the first touch of fresh memory cost it from 0.1 to over 3 s a gigabyte.
Excel takes 3 s more than CSV, in openpyxl.

Above 20,000 cells the lazy view asked for the box around them. At nside 64 that is under twice the portfolio, so the benchmark hides it, but at true size it would be most of 50 million cells.
Scattered cells are now asked for as points, up to the 100,000 that a request takes.
