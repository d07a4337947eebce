"""A Result as xarray, as pandas, as a file or as a picture. Each loads its library when used."""

from collections.abc import Callable
from pathlib import Path

from cubelake.client.progress import Progress
from cubelake.client.resources.files import drafting
from cubelake.client.results.extraction import Extraction
from cubelake.errors import BadRequest
from cubelake.host.extras import naming_extras

SUFFIXES = (".nc", ".zarr", ".csv", ".parquet", ".json")


def check_suffix(path: Path) -> str:
    suffix = path.suffix.lower()
    if suffix not in SUFFIXES:
        raise BadRequest(f"cannot tell the format of {path}: end it in {', '.join(SUFFIXES)}")
    return suffix


def save(result: Extraction, path: Path, progress: Progress | None, wide: bool = False) -> Path:
    suffix = check_suffix(path)
    if wide and suffix != ".csv":
        raise BadRequest(f"`wide` is for a .csv file, and not for {path.name}")
    with naming_extras("xarray" if suffix in (".nc", ".zarr") else None), drafting(path) as draft:
        _writer(suffix, wide)(result, draft, progress)
    return path


def _writer(suffix: str, wide: bool) -> Callable[[Extraction, Path, Progress | None], None]:
    match suffix:
        case ".nc":
            from cubelake.client.export.netcdf import write_netcdf as write
        case ".zarr":
            from cubelake.client.export.dataset import write_zarr as write
        case ".csv" if wide:
            from cubelake.client.export.csv import write_wide_csv as write
        case ".csv":
            from cubelake.client.export.csv import write_csv as write
        case ".parquet":
            from cubelake.client.export.arrow import write_parquet as write
        case _:
            from cubelake.client.export.document import write_document as write
    return write
