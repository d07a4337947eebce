"""The array stores under test. Each holds a series as 16-bit codes, read back as [day, cell]."""

from pathlib import Path

import numpy as np

DAYS = 365  # in a chunk


class Icechunk:
    """Chunks of 365 days by 256 cells under Blosc zstd 1, and a shard a year."""

    chunk_cells = 256

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def write(self, name: str, codes: np.ndarray) -> None:
        import zarr

        session = self._repository().writable_session("main")
        array = zarr.create_array(
            session.store,
            name=name,
            shape=codes.shape,
            dtype=codes.dtype,
            chunks=(DAYS, self.chunk_cells),
            shards=(DAYS, codes.shape[1]),
            compressors=zarr.codecs.BloscCodec(cname="zstd", clevel=1, shuffle="shuffle"),
        )
        array[:] = codes
        session.commit(name)

    def open(self, name: str):
        import zarr

        array = zarr.open_array(self._repository().readonly_session("main").store, path=name)
        return lambda start, stop: array[:, start:stop]

    def _repository(self):
        import icechunk

        icechunk.set_logs_filter("error")
        storage = icechunk.local_filesystem_storage(str(self.folder))
        return icechunk.Repository.open_or_create(storage)


class OmFiles:
    """A file a series, in chunks of 365 days by 8 cells. A year's chunks lie together."""

    chunk_cells = 8

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def write(self, name: str, codes: np.ndarray) -> None:
        self._write(name, codes, [DAYS, self.chunk_cells])

    def open(self, name: str):
        reader = self._reader(name)
        return lambda start, stop: reader[:, start:stop].reshape(-1, stop - start)

    def _write(self, name: str, array: np.ndarray, chunks: list[int]) -> None:
        from omfiles import OmFileWriter

        self.folder.mkdir(exist_ok=True)
        writer = OmFileWriter(str(self.folder / f"{name}.om"))
        writer.close(writer.write_array(array, chunks=chunks, compression="pfor_delta_2d"))

    def _reader(self, name: str):
        from omfiles import OmFileReader

        return OmFileReader(str(self.folder / f"{name}.om"))


class OmFilesByCell(OmFiles):
    """The same chunks, with all the years of a cell together. Such a file cannot be appended to."""

    def write(self, name: str, codes: np.ndarray) -> None:
        self._write(name, np.ascontiguousarray(codes.T), [self.chunk_cells, DAYS])

    def open(self, name: str):
        reader = self._reader(name)
        return lambda start, stop: reader[start:stop, :].reshape(stop - start, -1).T


STORES = {"icechunk": Icechunk, "omfiles": OmFiles, "omfiles-by-cell": OmFilesByCell}
