"""Shapes with a table of attributes, as shapefiles, GeoPackages and GeoDataFrames hold them."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from cubelake.errors import BadRequest
from cubelake.geometry.parsing.names import name_column
from cubelake.geometry.parsing.reference import to_wgs84


class Layer(NamedTuple):
    geometries: list[Any]  # as GeoJSON, or None
    system: Any  # whatever pyproj takes. Without one, coordinates are taken for degrees
    titles: list[str]
    column: Callable[[str], Sequence[Any]]  # read only if needed, so an unused one harms nothing

    @staticmethod
    def choose(names: list[str], wanted: str | None, path: Path) -> str:
        if wanted is None and len(names) == 1:
            return names[0]
        if wanted is not None and wanted in names:
            return wanted
        if not names:
            raise BadRequest(f"{path} holds no layer of shapes")
        raise BadRequest(
            f"{path} holds the layers {', '.join(names)}; name one, as in {path.name}:{names[0]}"
        )

    @classmethod
    def of_frame(cls, frame: Any) -> "Layer":
        """From a GeoDataFrame or a GeoSeries. An index with a name counts as a column."""
        shapes = [each.__geo_interface__ if each else None for each in frame.geometry]
        columns = {str(title): frame[title] for title in getattr(frame, "columns", ())}
        for title in filter(None, frame.index.names):
            columns.setdefault(str(title), frame.index.get_level_values(title))
        return cls(shapes, frame.crs, list(columns), lambda title: columns[title].tolist())

    def geojson(self, source: str) -> dict[str, Any]:
        """In WGS 84. Of the attributes, only the names of points are kept."""
        has_points = any("Point" in each["type"] for each in self.geometries if each)
        named = name_column(self.titles) if has_points else None
        properties: list[dict[str, Any]] = [{}] * len(self.geometries)
        if named is not None:
            properties = [{"name": _text(name)} for name in self.column(self.titles[named])]
        if len(properties) != len(self.geometries):
            raise BadRequest(
                f"{source} has {len(self.geometries)} shapes and {len(properties)} records"
            )
        features = [
            {"type": "Feature", "geometry": geometry, "properties": own}
            for geometry, own in zip(self.geometries, properties, strict=True)
        ]
        collection = {"type": "FeatureCollection", "features": features}
        return collection if self.system is None else to_wgs84(collection, self.system, source)


def _text(value: Any) -> str | None:
    if isinstance(value, float):
        return None if value != value else f"{value:.15g}"
    return None if value is None or str(value) == "<NA>" else str(value)
