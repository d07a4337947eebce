// The map, by OpenLayers. It is plain longitude and latitude, so a drawn edge is the edge that is cut.

import { $, onTheme, themed } from "./dom.js";
import { cities } from "./gazetteer.js";
import * as ol from "./vendor/libraries.js";

// The page's policy forbids markup from strings. OpenLayers measures a font with this one.
window.trustedTypes?.createPolicy("default", { createHTML: (text) => (text === "M" ? text : null) });

const geojson = new ol.GeoJSON();
const marks = new ol.VectorSource();
const ground = new ol.VectorImageLayer({ source: new ol.VectorSource(), imageRatio: 1.5, renderOrder: null });
const names = new ol.VectorLayer({ source: new ol.VectorSource(), declutter: true });
const chosen = new ol.VectorLayer({ source: marks });
const graticule = new ol.Graticule({
  showLabels: true,
  lonLabelPosition: 1,
  latLabelPosition: 0,
  targetSize: 130,
  strokeStyle: new ol.Stroke({ color: "#80808038" }),
  ...Object.fromEntries([["lonLabelStyle", { textBaseline: "top", offsetY: 3 }], ["latLabelStyle", { textAlign: "left", offsetX: 3 }]]
    .map(([name, placing]) => [name, new ol.Text({ font: "10px system-ui", fill: new ol.Fill({ color: "#788794" }), ...placing })])),
});

export const view = new ol.View({ projection: "EPSG:4326", center: [10, 30], zoom: 2, maxZoom: 12, showFullExtent: true, enableRotation: false });
export const map = new ol.OlMap({
  target: "map",
  view,
  controls: [],
  interactions: ol.interactions({ doubleClickZoom: false }),
  layers: [ground, graticule, names, chosen],
});

export function markStyle() {
  const mark = themed("mark");
  return { "stroke-color": mark, "stroke-width": 2, "fill-color": `${mark}26`, "circle-radius": 5, "circle-fill-color": mark };
}

function paint() {
  const layer = (name, style) => ({ filter: ["==", ["get", "layer"], name], style });
  ground.setStyle([
    layer("land", { "fill-color": themed("land"), "stroke-color": themed("coast"), "stroke-width": 0.7 }),
    layer("lakes", { "fill-color": themed("sea"), "z-index": 1 }),
    layer("rivers", { "stroke-color": themed("river"), "stroke-width": 0.8, "z-index": 1 }),
    layer("borders", { "stroke-color": themed("border"), "stroke-width": 0.7, "z-index": 1 }),
  ]);
  names.setStyle([{ // Smaller cities appear as the map is zoomed in.
    filter: [">", ["get", "population"], ["*", 2e7, ["resolution"]]],
    style: {
      "circle-radius": 1.8, "circle-fill-color": themed("soft"),
      "text-value": ["get", "name"], "text-font": "11px system-ui", "text-fill-color": themed("soft"), "text-offset-y": -9,
    },
  }]);
  chosen.setStyle(markStyle());
}

/** The narrowest band of longitudes that holds the points, which may cross the date line. */
function bandOf(points) {
  const xs = points.map(([x]) => x - 360 * Math.floor(x / 360)).sort((a, b) => a - b);
  const gaps = xs.map((x, n) => (xs[n + 1] ?? xs[0] + 360) - x);
  const widest = gaps.reduce((best, gap, n) => (gap > gaps[best] ? n : best), 0);
  const east = xs[widest] - 360 * (xs[widest] > 180);
  return [east - 360 + gaps[widest], east];
}

/** Draws a geometry from the lake in place of what was drawn. */
export function mark(geometry, { framed = false } = {}) {
  marks.clear();
  if (!geometry?.coordinates.length) return;
  const feature = geojson.readFeature(geometry);
  marks.addFeature(feature);
  if (!framed) return;
  const [left, south, right, north] = feature.getGeometry().getExtent();
  const vertices = geometry.coordinates.flat({ MultiPolygon: 2, MultiLineString: 1 }[geometry.type] ?? 0);
  const isInOnePiece = geometry.type !== "MultiPoint" && geometry.coordinates.length === 1;
  const [west, east] = isInOnePiece ? [left, right] : bandOf(vertices);
  const margin = left === right && south === north ? 12 : 1;
  map.updateSize();
  view.fit([west - margin, south - margin / 2, east + margin, north + margin / 2], { padding: [24, 24, 24, 24] });
}

/** The city whose name or dot is drawn at the pixel. */
export const cityAt = (pixel) => map.forEachFeatureAtPixel(pixel, (each) => each.get("city"), { layerFilter: (layer) => layer === names, hitTolerance: 2 });

paint();
onTheme(paint);
$("zoom-in").addEventListener("click", () => view.adjustZoom(1));
$("zoom-out").addEventListener("click", () => view.adjustZoom(-1));
fetch("static/vendor/world.json").then((response) => response.json()).then((world) =>
  ground.getSource().addFeatures(new ol.TopoJSON({ layerName: "layer" }).readFeatures(world)));
cities.then((all) => names.getSource().addFeatures(all.map((city) =>
  geojson.readFeature({ type: "Feature", geometry: { type: "Point", coordinates: city.at }, properties: { ...city, city } }))));
