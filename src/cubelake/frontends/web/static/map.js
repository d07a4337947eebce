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

/** Shows the narrowest band of longitudes that holds them all, which may cross the date line. */
function frame(vertices, margin) {
  const xs = vertices.map(([x]) => x - 360 * Math.floor(x / 360)).sort((a, b) => a - b);
  const gaps = xs.map((x, n) => (xs[n + 1] ?? xs[0] + 360) - x);
  const widest = gaps.reduce((best, gap, n) => (gap > gaps[best] ? n : best), 0);
  const east = xs[widest] - 360 * (xs[widest] > 180);
  const ys = vertices.map(([, y]) => y).sort((a, b) => a - b);
  view.fit([east - 360 + gaps[widest] - margin, ys[0] - margin / 2, east + margin, ys.at(-1) + margin / 2], { padding: [24, 24, 24, 24] });
}

/** Draws GeoJSON in place of what was drawn. */
export function mark(shape, { framed = false } = {}) {
  const isInDegrees = shape && /CRS84|4326/.test(shape.crs?.properties?.name ?? "CRS84"); // Only the gateway transforms.
  const features = isInDegrees ? geojson.readFeatures({ ...shape, crs: null }).filter((each) => each.getGeometry()) : [];
  marks.clear();
  marks.addFeatures(features);
  const pairs = (part) => part.getGeometries?.().flatMap(pairs) ?? part.getFlatCoordinates().flatMap((x, n, all) => (n % part.getStride() ? [] : [[x, all[n + 1]]]));
  const vertices = features.flatMap((each) => pairs(each.getGeometry()));
  if (framed && vertices.length && vertices.every(([, y]) => Math.abs(y) <= 90)) frame(vertices, vertices.length > 1 ? 1 : 12);
}

paint();
onTheme(paint);
$("zoom-in").addEventListener("click", () => view.adjustZoom(1));
$("zoom-out").addEventListener("click", () => view.adjustZoom(-1));
fetch("static/vendor/world.json").then((response) => response.json()).then((world) =>
  ground.getSource().addFeatures(new ol.TopoJSON({ layerName: "layer" }).readFeatures(world)));
cities.then((all) => names.getSource().addFeatures(all.map(({ at, ...properties }) =>
  geojson.readFeature({ type: "Feature", geometry: { type: "Point", coordinates: at }, properties }))));
