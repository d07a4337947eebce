# Naming a file's grid

**Problem.** A grid's name is part of every key. It tells too much apart where axes differ by float32 rounding ([2074](bugs/2074-float32-axis-splits-grid.md)), and too little where cells have other bounds ([2073](bugs/2073-second-files-bounds-ignored.md)). A new rule for names would split every stored run that goes on.

| Option | Outcome |
| --- | --- |
| Round every axis to float32 | Not built. It renames exact grids, and moves their cells by up to 0.000015° |
| Put the areas into every name | Not built. It renames every stored grid with bounds |
| Take a float32 axis for the simplest fractions that round to it | Built and undone. It split decimal axes ([1901](bugs/1901-decimal-float32-axis-splits-grid.md)) and stored runs ([1902](bugs/1902-upgrade-renames-float32-grid.md)) |
| Put areas into a name if the site has others for those coordinates | Built and undone. Another model's file could split a run ([1903](bugs/1903-mask-without-bounds-moves-run.md), [1904](bugs/1904-other-models-file-splits-run.md), [1905](bugs/1905-grid-option-splits-run.md)) |
| **Name a grid by what is sent, whatever the site holds** | Every client and site agrees. Axes that differ by rounding stay two grids. The planner later learnt to take statistics across those |
| **Refuse a new run's other areas, until `cell_areas` gives it a name of its own** | Two sound models share a site, and only the writer decides a name |

The wrong guess was that a run stays whole if its model keeps the name that it has fields under. A run spans sites and clients, and a model may have fields under both names.
