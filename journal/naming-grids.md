# Naming a file's grid

**Problem.** A grid's name is part of every key. It told too much apart where axes differed by float32 rounding ([2074](bugs/2074-float32-axis-splits-grid.md)), and too little where cells had other bounds ([2073](bugs/2073-second-files-bounds-ignored.md)). A new rule for names would split every stored run that goes on.

| Option | Outcome |
| --- | --- |
| Round every axis to float32 | Not built. It renames exact grids, and moves their cells by up to 0.000015° |
| Put the areas into every name | Not built. It renames every stored grid with bounds |
| Refuse a second set of bounds | Not built. Two sound models could not share a site |
| **Use the better name, unless the model has fields under the older one** | Stored runs go on unsplit |

A float32 axis is taken for the simplest even fractions that round to it. Areas enter a name only if the site has other ones for those coordinates.

**Cost.** A name can depend on what the site held first, so one model may get two names at two sites. The client asks the site before it writes such fields.
