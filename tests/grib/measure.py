"""Prints the median timings in docs/keys.md: python -m tests.grib.measure"""

import statistics
import time
from datetime import datetime, timedelta

from cubelake.grib import Splitter, describe
from cubelake.grib.messages.sections import only_field
from cubelake.grib.naming.headers import HeaderCache
from cubelake.grib.naming.keys import read_identity
from cubelake.grib.synthetic import climate_field


def report(label, function, inputs):
    times = []
    for value in inputs:
        start = time.perf_counter()
        function(value)
        times.append(time.perf_counter() - start)
    print(f"{label:48}{statistics.median(times) * 1e6:10.0f} us")


def split(message, chunk=1 << 16):
    splitter, view = Splitter(), memoryview(message)
    for start in range(0, len(view), chunk):
        splitter.feed(view[start : start + chunk])
    splitter.finish()


def main():
    days = [datetime(1990, 1, 1) + timedelta(day) for day in range(2000)]
    fields = [climate_field("icon", "2t", day) for day in days]
    large = climate_field("icon", "2t", days[0], nside=2048)
    report("make a field, nside 64", lambda day: climate_field("icon", "2t", day), days)
    report("describe, known variable", describe, fields)
    report(f"describe, known variable, {len(large) / 1e6:.0f} MB", describe, [large] * 100)
    report("describe, new variable", lambda field: HeaderCache().describe(field), fields[:100])
    report("ask ecCodes, no cache", lambda field: read_identity(only_field(field)), fields[:100])
    report("split the large field, 64 kB chunks", split, [large] * 9)


if __name__ == "__main__":
    main()
