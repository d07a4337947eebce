"""What `Lake.extract` returns: an extraction, and the forms that it can be turned into."""

import os
from pathlib import Path
from typing import TYPE_CHECKING

from cubelake.client.progress import Progress, reporting
from cubelake.client.results.extraction import Extraction
from cubelake.host.extras import naming_extras

if TYPE_CHECKING:
    import pandas
    import xarray


class Result(Extraction):
    """Each method loads the library that it needs when it is first called."""

    @naming_extras("xarray")
    def to_xarray(self) -> "xarray.Dataset":
        from cubelake.client.export.dataset import to_dataset

        return to_dataset(self)

    @naming_extras("tables")
    def to_pandas(self) -> "pandas.DataFrame":
        """A row for each value."""
        from cubelake.client.export.arrow import to_frame

        return to_frame(self)

    def save(
        self,
        path: str | os.PathLike[str],
        progress: Progress | bool | None = None,
        *,
        wide: bool = False,
    ) -> Path:
        """Write .nc, .csv, .parquet, .zarr or .json, as the suffix says.

        A `wide` CSV has a column for each point or region.
        """
        from cubelake.client.export import save

        with reporting(progress, "saving") as report:
            return save(self, Path(path).expanduser(), report, wide)

    @naming_extras("plot")
    def plot(self, path: str | os.PathLike[str]) -> Path:
        """Draw series, profiles or maps into a .png, .svg or .pdf file."""
        from cubelake.client.export.plot import plot

        return plot(self, Path(path).expanduser())
