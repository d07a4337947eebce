// Choosing a place: a click, a drawn polygon, typed text or a GeoJSON file.
// A place is { feature, name, isPoints, fileName }, where the feature is GeoJSON.

import { refuse } from "./answer.js";
import { $ } from "./dom.js";
import { cities, locate } from "./gazetteer.js";
import { map, mark, markStyle, view } from "./map.js";
import { choose, state } from "./state.js";
import { Draw } from "./vendor/libraries.js";
import * as words from "./words.js";

const MOST_FILE_BYTES = 32 << 20;
const CLOSING_PIXELS = 7; // from the first corner
const HINTS = {
  point: "Click a point, or drop a GeoJSON file.",
  polygon: "Click the corners, then double-click or press Finish. Esc starts over.",
};

let corners = [];
// Only a second click on the very same spot ends the polygon, so corners can be as close as needed.
const drawing = new Draw({ type: "Polygon", snapTolerance: 1, style: markStyle(), freehandCondition: () => false });

/** Rounded, and turned round the globe so that the first is within 180° of Greenwich. */
const tidied = (points) => points.map(([x, y]) =>
  [x - 360 * Math.round(points[0][0] / 360), Math.max(-90, Math.min(90, y))].map((degrees) => Number(degrees.toFixed(4))));

function choosePlace(place, options) {
  mark(place.feature, options);
  choose({ place });
}

function choosePoint({ at, name }, options) {
  const [[x, y]] = tidied([at]);
  $("coordinates").value = name ?? `${y}, ${x}`;
  choosePlace({ feature: { type: "Point", coordinates: [x, y] }, name: name ?? words.place(y, x), isPoints: true }, options);
}

const choosePolygon = (ring, options) => choosePlace({ feature: { type: "Polygon", coordinates: [tidied(ring)] }, name: "the polygon" }, options);

function use(tool) {
  drawing.abortDrawing();
  drawing.setActive(tool === "polygon");
  for (const name of Object.keys(HINTS)) $(`tool-${name}`).setAttribute("aria-pressed", name === tool);
  $("hint").textContent = HINTS[tool];
}

async function readTyped(text) {
  const places = await Promise.all(text.split(text.split(";").length > 2 ? ";" : null).filter((part) => part.trim()).map((part) => locate(part.replace(";", " "))));
  const ring = [...places, places[0]].map(({ at }) => at);
  if (places.length > 2) choosePolygon(ring, { framed: true });
  else if (places.length === 1) choosePoint(places[0], { framed: true });
  else throw new Error("A polygon needs three corners or more.");
}

/** The gateway is the judge of whether it is valid. */
async function readFile(file) {
  try {
    if (file.size > MOST_FILE_BYTES) throw new Error("it is over 32 MiB");
    const feature = JSON.parse(await file.text());
    const kinds = (node) => (node?.features ?? node?.geometries)?.flatMap(kinds) ?? (node?.geometry ? kinds(node.geometry) : node?.coordinates ? [node.type] : []);
    if (!kinds(feature).length) throw new Error("it holds no geometry");
    $("coordinates").value = "";
    choosePlace({ feature, name: file.name, fileName: file.name, isPoints: kinds(feature).every((kind) => kind.endsWith("Point")) }, { framed: true });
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
  if (type !== "drawend") return;
  $("coordinates").value = "";
  choosePolygon(feature.getGeometry().getCoordinates()[0]);
});
map.on("click", ({ coordinate, pixel }) => {
  if (!drawing.getActive()) return choosePoint({ at: coordinate });
  const [x, y] = corners.length > 3 ? map.getPixelFromCoordinate(corners[0]) : [];
  if (!(Math.hypot(x - pixel[0], y - pixel[1]) < CLOSING_PIXELS)) return;
  drawing.removeLastPoint();
  drawing.finishDrawing();
});
$("finish").addEventListener("click", () => drawing.finishDrawing());
$("map").addEventListener("keydown", ({ key }) => {
  if (key === "Enter" && drawing.getActive()) drawing.appendCoordinates([view.getCenter()]);
  else if (key === "Enter") choosePoint({ at: view.getCenter() });
});
document.addEventListener("keydown", ({ key }) => key === "Escape" && drawing.abortDrawing());
for (const tool of Object.keys(HINTS)) $(`tool-${tool}`).addEventListener("click", () => use(tool));
$("tools").addEventListener("submit", (event) => {
  event.preventDefault();
  if ($("coordinates").value.trim()) readTyped($("coordinates").value).catch(({ message }) => refuse(message));
});
$("coordinates").addEventListener("focus", async () => $("cities").append(...(await cities).map(({ name, country }) => new Option(`${name}, ${country}`))), { once: true });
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
map.once("change:size", () => mark(state.place?.feature, { framed: true }));
