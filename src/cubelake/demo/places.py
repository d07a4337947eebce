"""Where the demo looks, as [latitude, longitude]."""

CITY, BASIN = "Paris", "the Amazon basin"
CITY_POINT = [48.86, 2.35]
# A rough sketch, good to a few hundred kilometres: not for hydrology.
BASIN_OUTLINE = [
    [0.4, -50.4], [2.1, -54.6], [1.5, -58.6], [5.1, -60.3], [3.9, -63.6], [1.3, -65.2],
    [2.6, -68.7], [2.2, -73.4], [1.7, -76.6], [-1.6, -78.6], [-5.4, -79.3], [-9.6, -77.3],
    [-13.1, -75.1], [-15.5, -71.7], [-14.4, -69.6], [-17.7, -66.9], [-20.3, -63.7],
    [-17.8, -60.6], [-14.9, -58.6], [-14.7, -54.4], [-11.2, -52.1], [-6.7, -50.9], [-1.9, -50.2],
    [0.4, -50.4],
]  # fmt: skip

FEATURES = {
    CITY: {"type": "timeseries", "points": [CITY_POINT]},
    BASIN: {"type": "polygon", "shape": BASIN_OUTLINE},
}
