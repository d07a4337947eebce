// Choosing a place: a click, a drawn polygon, typed text, a GeoJSON file or a table of stations.
// A place is { feature, name, text, fileName, columns }, where the feature is GeoJSON and the text is the box's.

import { $ } from "./dom.js";
import { cities, locate } from "./gazetteer.js";
import { cityAt, map, markStyle, view } from "./map.js";
import { aboutAction } from "./notice.js";
import { frameNext } from "./outline.js";
import { choose, state } from "./state.js";
import { isTable, readTable } from "./stations.js";
import { Draw } from "./vendor/libraries.js";
import * as words from "./words.js";

const MOST_FILE_BYTES = 32 << 20;
const CLOSING_PIXELS = 7; // from the first corner
const HINTS = {
  point: "Click a point, or drop a GeoJSON or CSV file.",
  polygon: "Click the corners, then double-click or press Finish. Esc starts over.",
};

let corners = [];
// Only a second click on the very same spot ends the polygon, so corners can be as close as needed.
const drawing = new Draw({ type: "Polygon", snapTolerance: 1, style: markStyle(), freehandCondition: () => false });

/** Rounded, and turned round the globe so that the first is within 180° of Greenwich. */
const tidied = (points) => points.map(([x, y]) =>
  [x - 360 * Math.round(points[0][0] / 360), Math.max(-90, Math.min(90, y))].map((degrees) => Number(degrees.toFixed(4))));

const refuse = (lead) => aboutAction({ lead });

function choosePlace(place, { framed = false } = {}) {
  $("coordinates").value = place.text ?? "";
  $("columns").hidden = !place.columns;
  frameNext(framed);
  choose({ place });
}

function pointOf({ at, name }) {
  const [[x, y]] = tidied([at]);
  return { feature: { type: "Point", coordinates: [x, y] }, name: name ?? words.place(y, x), text: name ?? `${y}, ${x}` };
}

function stationsOf(points) {
  const features = points.map(({ feature, name }) => ({ type: "Feature", geometry: feature, properties: { name } }));
  return { feature: { type: "FeatureCollection", features }, name: points.map(({ name }) => name).join(" and ") };
}

const polygonOf = (ring) => ({ feature: { type: "Polygon", coordinates: [tidied(ring)] }, name: "the polygon" });

/** An edge that was drawn the long way round gets further corners, so that it can be read in one way only. */
const withShortEdges = (ring) => ring.flatMap(([x, y], n) => {
  const [nextX, nextY] = ring[n + 1] ?? [x, y];
  const length = Math.floor(Math.abs(nextX - x) / 179) + 1;
  return Array.from({ length }, (_, at) => [x + ((nextX - x) * at) / length, y + ((nextY - y) * at) / length]);
});

function use(tool) {
  drawing.abortDrawing();
  drawing.setActive(tool === "polygon");
  for (const name of Object.keys(HINTS)) $(`tool-${name}`).setAttribute("aria-pressed", name === tool);
  $("hint").textContent = HINTS[tool];
}

/** Semicolons separate places. They are points, or a polygon's corners if the last repeats the first. */
async function readTyped(text) {
  const parts = text.split(";").map((part) => part.trim()).filter(Boolean);
  if (parts.length === 2 && parts.every((part) => /^-?\d+,\d+$/.test(part))) {
    const [two, one] = [parts.join("; ").replaceAll(",", ", "), parts.map((part) => part.replace(",", ".")).join(", ")];
    throw new Error(`${text} could be two points or one. Write ${two} for two, or ${one} for one.`);
  }
  const found = await Promise.all((parts.length ? parts : [text]).map(locate));
  const points = found.map(pointOf);
  const isRing = found.length > 3 && `${found[0].at}` === `${found.at(-1).at}`;
  const place = isRing ? polygonOf(found.map(({ at }) => at)) : found.length > 1 ? stationsOf(points) : points[0];
  // A polygon's corners keep their distances, so 170 and 190 stay as they are.
  const corners = isRing && place.feature.coordinates[0].map(([x, y], n) => found[n].name ?? `${y}, ${x}`);
  choosePlace({ ...place, text: (corners || points.map((each) => each.text)).join("; ") }, { framed: true });
}

/** The gateway is the judge of whether it is valid. */
async function readFile(file) {
  try {
    if (file.size > MOST_FILE_BYTES) throw new Error("it is over 32 MiB");
    if (isTable(file)) return readTable(file, (place) => choosePlace(place, { framed: true }), refuse);
    const feature = JSON.parse(await file.text());
    choosePlace({ feature, name: file.name, fileName: file.name }, { framed: true });
  } catch (error) {
    refuse(`${file.name} is not usable GeoJSON: ${error.message}`);
  }
}

map.addInteraction(drawing);
drawing.on("drawstart", ({ feature }) => feature.on("change", () => {
  corners = feature.getGeometry().getCoordinates()[0].slice(0, -2);
  $("finish").hidden = corners.length < 3;
}));
drawing.on(["drawend", "drawabort"], ({ type, feature }) => {
  [corners, $("finish").hidden] = [[], true];
  if (type === "drawend") choosePlace(polygonOf(withShortEdges(feature.getGeometry().getCoordinates()[0])));
});
map.on("click", ({ coordinate, pixel }) => {
  const city = cityAt(pixel);
  if (!drawing.getActive()) return choosePlace(pointOf({ at: city?.at ?? coordinate, name: city?.label }));
  const [x, y] = corners.length > 3 ? map.getPixelFromCoordinate(corners[0]) : [];
  if (!(Math.hypot(x - pixel[0], y - pixel[1]) < CLOSING_PIXELS)) return;
  drawing.removeLastPoint();
  drawing.finishDrawing();
});
$("finish").addEventListener("click", () => drawing.finishDrawing());
$("map").addEventListener("keydown", ({ key }) => {
  if (key === "Enter" && drawing.getActive()) drawing.appendCoordinates([view.getCenter()]);
  else if (key === "Enter") choosePlace(pointOf({ at: view.getCenter() }));
});
document.addEventListener("keydown", ({ key }) => key === "Escape" && drawing.abortDrawing());
for (const tool of Object.keys(HINTS)) $(`tool-${tool}`).addEventListener("click", () => use(tool));
$("tools").addEventListener("submit", (event) => {
  event.preventDefault();
  if ($("coordinates").value.trim()) readTyped($("coordinates").value).catch(({ message }) => refuse(message));
});
$("coordinates").addEventListener("focus", async () => $("cities").append(...(await cities).map(({ label }) => new Option(label))), { once: true });
$("tool-file").addEventListener("click", () => $("file").click());
$("file").addEventListener("change", ({ target }) => target.files[0] && readFile(target.files[0]).then(() => (target.value = "")));
// On the whole page, since a near miss would make the browser leave for the file.
for (const name of ["dragover", "dragleave", "drop"]) {
  document.addEventListener(name, (event) => {
    event.preventDefault();
    $("place").classList.toggle("dropping", name === "dragover");
    if (name === "drop" && event.dataTransfer.files[0]) readFile(event.dataTransfer.files[0]);
  });
}

use("point");
$("coordinates").value = state.place?.text ?? "";
