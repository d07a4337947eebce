"""Shapes with a table of attributes, as shapefiles, GeoPackages and GeoDataFrames hold them."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from cubelake.errors import BadRequest
from cubelake.geometry.parsing.names import name_column, point_labels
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

    def geojson(self, source: str, wanted: Sequence[str] = ()) -> dict[str, Any]:
        """In WGS 84. Of the attributes, only those `wanted` and points' names and ids are kept."""
        has_points = any("Point" in each["type"] for each in self.geometries if each)
        columns: dict[str, list[Any]] = {title: self._plain(title, source) for title in wanted}
        if has_points:
            labels = point_labels(self.titles, lambda at: self._texts(self.titles[at], source))
            columns |= {
                title: own for title, own in zip(("name", "id"), labels, strict=True) if own
            }
        rows = range(len(self.geometries))
        properties = [{title: own[row] for title, own in columns.items()} for row in rows]
        features = [
            {"type": "Feature", "geometry": geometry, "properties": own}
            for geometry, own in zip(self.geometries, properties, strict=True)
        ]
        collection = {"type": "FeatureCollection", "features": features}
        return collection if self.system is None else to_wgs84(collection, self.system, source)

    def _texts(self, title: str, source: str) -> list[str]:
        """A column that cannot be read holds no ids. Only the names must be readable."""
        try:
            values = self._plain(title, source)
        except BadRequest:
            if self.titles.index(title) == name_column(self.titles):
                raise
            values = [None] * len(self.geometries)
        return ["" if value is None else str(value) for value in values]

    def _plain(self, title: str, source: str) -> list[Any]:
        alike = [each for each in self.titles if each.lower() == title.lower()]
        if not alike:
            raise BadRequest(f"{source} has no column {title}; it has {', '.join(self.titles)}")
        values = self.column(title if title in alike else alike[0])
        if len(values) != len(self.geometries):
            raise BadRequest(
                f"{source} has {len(self.geometries)} shapes and {len(values)} records"
            )
        return list(map(_scalar, values))


def _scalar(value: Any) -> str | int | float | None:
    if isinstance(value, float):  # a .dbf holds whole numbers so too
        return None if value != value else int(value) if value.is_integer() else value
    if value is None or isinstance(value, str | int):
        return value
    return None if str(value) in ("<NA>", "NaT") else str(value)
