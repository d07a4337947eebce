"""Fill a lake with three synthetic models for the other examples: load_sample.py LAKE [YEARS]"""

import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import cubelake
from cubelake.demo.archive import Archive, load

if __name__ == "__main__":
    years = int(sys.argv[2]) if len(sys.argv) > 2 else 30
    models, params = ("icon", "ifs-fesom", "ifs-nemo"), ("2t", "avg_tprate")
    archive = Archive(nside=16, years=years, models=models, params=params)
    with ProcessPoolExecutor(4) as pool, tempfile.TemporaryDirectory() as folder:
        size = load(archive, cubelake.connect(sys.argv[1]), pool, Path(folder))
    print(f"Saved {archive.fields:,} fields, {size / 1e6:.0f} MB.")
