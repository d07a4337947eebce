# Shapes, their reference systems and their names

## The problem

Each form of input had its own test for "is this in degrees?": a list of six codes for GeoJSON files,
a regular expression over a `.prj`, `crs.is_geographic` for a GeoDataFrame, and nothing for a dict.
So a file in SIRGAS 2000 was refused, a dict in grads was read as degrees, and Paris on EURO-CORDEX's
rotated pole (which is "geographic") came out in the Atlantic. The name was the first column with
"name" in its title, which made Los Angeles "California".

## One transformation

`geometry/parsing/reference.py` turns GeoJSON in any system into GeoJSON in WGS 84. The client calls it
for every form. A gateway calls it too, for HTTP and the web page, but only with an authority's code:
a PROJ definition can name grid files, and a server opens no file that a request names.

Moving the vertices alone, as `GeoDataFrame.to_crs` does, is not enough. Our edges are straight in
degrees, and a box of 3,000 km in LAEA is not. Edges are cut into 10 km pieces first. That also tells
which way each goes round the globe, and whether a ring holds a pole. The test projects a grid the
other way and asks shapely, for six areas: every cell agrees.

## The reader: ours stays

The plan was to take pyogrio (GDAL) and delete our reader. pyogrio 0.13 on small files:

| Case | pyogrio | pyshp and our code |
| --- | --- | --- |
| Latin-1 stated in the table's header, or as `88591` | Right | Right, with a table of code pages |
| UTF-8, not stated | **`MÃ¼nchberg`** | Right |
| A `.shp` cut short | **Two of three shapes null, no error** | Refused |
| No `.shx`; a zip with a folder | Refused | Read |
| Installed | 103 MB | 0.24 MB |

Guarding the bold rows and unpacking zips is most of our reader, so little would have gone. A GeoPackage
is SQLite and WKB, which the standard library and shapely read in 55 lines. GDAL writes the tests' files
instead. The price: no KML, FlatGeobuf or curves, except through a GeoDataFrame.

Of a table, only the columns needed are decoded and sent. Natural Earth's towns have over 100.

## An edge from 177 to -178

| Rule | What goes wrong |
| --- | --- |
| As written (the release, GeoJSON's standard, Polytope) | Fiji's box takes 2,136 cells for 36 |
| Always the short way | A band from -170 to 170 silently becomes its complement |
| By the ring's winding | Shapefiles wind one way, GeoJSON the other, and people either |
| **The short way where the drawing shows it, else refuse** | A wide box needs one more vertex |

A drawing shows it when, unwrapped, it is at least twice as wide as its longest jump: a coast or a
track. A box never is. Edges that end on ±180 stay as written, since that is how cut shapes and global
extents look. The factor of two is a judgement: a band nearly round the globe with a deep notch in one
end would be misread.

## What other forms of the files showed

Each text input was saved again in 11 to 63 ways. Stations, GeoJSON and requests had no silent misread.
A grid's CSV crashed on title rows and refused semicolons. Moving it from pyarrow to pandas mended that,
and nearly brought a worse fault: pandas takes surplus columns for an index, so `47,5,8,25` under
`lat,lon` reads as 8, 25. That is now refused.
