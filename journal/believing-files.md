# Believing files

**Problem.** The reader of NetCDF took each attribute at its word, and guessed where one was lacking. Real ocean grids added up to three Earths, and a running total gave 206 mm for 18. Each earlier guess had been tuned against the last file that it got wrong.

**Decision.** A file has more evidence than the reader used. Where two parts of it disagree, the reader takes the one that can be shown to be right, or refuses by name. Where the same bytes can mean two things, the writer says which, and the rule that guessed is deleted.

| Bytes with two meanings | The guess that went | What the writer says |
| --- | --- | --- |
| Values outside a range ([1113](bugs/1113-valid-range-leaves-only-nan.md)) | Up to 16 codes, 1% of noise and 5% of junk | `--set valid_range=mask` or `ignore` |
| A smaller step in a pipe ([1953](bugs/1953-follow-saves-short-steps.md)) | Two neighbours on each side | `--smaller-step N` |
| An unnamed total that falls ([895](bugs/895-signed-total-clipped.md)) | It is a balance | `--set param=` |

## Areas

| Option | Outcome |
| --- | --- |
| Refuse the file, or drop all its areas, for one false corner | Not built. A real UKESM ocean grid has 109 such cells of 118,800, all on Antarctic land, and its means were right |
| Compare a cell's area with its nearest neighbour's distance | Not built. Sound cells near a pole are a hundred times longer than wide |
| Always take areas from the spacing | Not built. It is wrong at the seams of tiles, and would change every stored grid file |
| **Find corners that lie over four times further from their own centre than from their eighth nearest, and give only those cells the area of their spacing** | On that grid it flags no sea cell. There the spacing gives the corners' area to 0.15% for 98% of sea cells, and to 1.5% for all |
| **Refuse a statistic if the grid file adds up to over 1.1 Earths** | It also catches stated areas, and grid files that are stored already |

The first version flagged each cell by itself. With corners in radians, 39 of 864 cells lay near theirs by chance and kept areas 3,000 times too small. So if most cells are flagged, all are.
The grids of EC-Earth3 and NorESM2 were not at hand, and their fault was imitated.

## Running totals

ERA5 and ERA5-Land give their rain the same attributes, so only the values tell them apart. Each hour's own amounts fall somewhere at nearly every step. A running total falls only when it is emptied.

| Option | Outcome |
| --- | --- |
| Subtract at ingest | Not built. The values would no longer be xarray's, and a wrong verdict would be a wrong answer |
| Count falls cell by cell | Not built. A cell with one shower a day has as many falls as rises in both kinds |
| Count only large falls, to catch fluxes that change their sign | Not built. True amounts of thermal radiation change by a few percent an hour, and would be refused |
| **Count the steps at which nearly all change is growth, in up to 1,024 cells** | Three days of ERA5-Land's kind have 69 such steps and 2 others. Sunshine has at most 12 before it falls |

Hourly amounts of 0, 1, 2 and so on are refused too, since they are a running total byte for byte. Time bounds let them in.

## Real files

Of 20 public files and stores, 19 are read, before and after. All give the same fields, and only the 109 areas above differ.
