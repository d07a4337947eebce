// Choosing a place: a click, a drawn polygon, typed coordinates or a GeoJSON file.

import { $ } from "./dom.js";
import { WorldMap } from "./map.js";

const SNAP = 9; // pixels
const MOST_FILE_BYTES = 32 << 20;
const HINTS = {
  point: "Click a point, or drop a GeoJSON file. Drag to move, scroll to zoom.",
  polygon: "Click the corners. Double-click, or click the first again, to finish. Esc starts over.",
};
const rounded = (degrees) => Math.round(degrees * 1000) / 1000;
const turnsOf = (longitude) => 360 * Math.round(longitude / 360);

/** The lines and points of any GeoJSON. The gateway is the judge of whether it is valid. */
function outline(node, found = { lines: [], points: [], closed: true }) {
  for (const part of node?.features ?? node?.geometries ?? (node?.geometry ? [node.geometry] : [])) outline(part, found);
  const { type = "", coordinates } = node ?? {};
  if (!coordinates) return found;
  for (const shape of type.startsWith("Multi") ? coordinates : [coordinates]) {
    if (type.endsWith("Point")) found.points.push(shape);
    else for (const line of type.endsWith("Polygon") ? shape : [shape]) found.lines.push(line);
  }
  found.closed &&= !type.endsWith("LineString");
  return found;
}

export class Places {
  current = null; // { feature, isPoints, name }
  #map = new WorldMap($("map"), (at) => this.#click(at));
  #tool = "point";
  #corners = [];
  #onPlace;
  #onError;

  constructor(onPlace, onError) {
    this.#onPlace = onPlace;
    this.#onError = onError;
    this.#use("point");
    for (const tool of Object.keys(HINTS)) $(`tool-${tool}`).addEventListener("click", () => this.#use(tool));
    $("zoom-in").addEventListener("click", () => this.#map.zoom(2));
    $("zoom-out").addEventListener("click", () => this.#map.zoom(0.5));
    document.addEventListener("keydown", ({ key }) => key === "Escape" && this.#use(this.#tool));
    $("typed").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#readTyped($("coordinates").value);
    });
    this.#acceptFiles();
  }

  #use(tool) {
    this.#tool = tool;
    this.#corners = [];
    for (const name of Object.keys(HINTS)) $(`tool-${name}`).setAttribute("aria-pressed", name === tool);
    $("hint").textContent = HINTS[tool];
    this.#map.mark(this.current?.marks);
  }

  #choose(place) {
    this.current = place;
    this.#use(this.#tool);
    this.#onPlace();
  }

  #choosePoint([longitude, latitude]) {
    const [x, y] = [longitude - turnsOf(longitude), latitude].map(rounded);
    $("coordinates").value = `${y}, ${x}`;
    this.#choose({ feature: { type: "timeseries", points: [[y, x]] }, isPoints: true, marks: { points: [[x, y]] } });
  }

  #click(at) {
    if (this.#tool === "point") return this.#choosePoint(at);
    const corners = this.#corners;
    const isNear = (corner) => corner && this.#map.pixelsBetween(corner, at) < SNAP;
    const finishing = isNear(corners[0]) || isNear(corners.at(-1));
    if (!finishing) corners.push(at);
    const ring = corners.map(([x, y]) => [x - turnsOf(corners[0][0]), y].map(rounded));
    if (!finishing || ring.length < 3) return this.#map.mark({ lines: [ring], points: ring, closed: false });
    $("coordinates").value = "";
    const feature = { type: "polygon", shape: ring.map(([x, y]) => [y, x]) };
    this.#choose({ feature, name: "the polygon", marks: { lines: [ring] } });
  }

  #readTyped(text) {
    const numbers = text.split(/[\s,;]+/).filter(Boolean).map(Number);
    const [latitude, longitude] = numbers;
    if (numbers.length !== 2 || !(Math.abs(latitude) <= 90 && Math.abs(longitude) <= 360)) {
      return this.#onError("Type a latitude and a longitude in degrees, such as 48.86, 2.35.");
    }
    this.#choosePoint([longitude, latitude]);
    this.#map.frame([[longitude - 25, latitude - 12], [longitude + 25, latitude + 12]]);
  }

  #acceptFiles() {
    $("tool-file").addEventListener("click", () => $("file").click());
    $("file").addEventListener("change", async ({ target }) => {
      await this.#readFile(target.files[0]);
      target.value = "";
    });
    // On the whole page, since a near miss would make the browser leave for the file.
    for (const name of ["dragover", "dragleave", "drop"]) {
      document.addEventListener(name, (event) => {
        event.preventDefault();
        $("place").classList.toggle("dropping", name === "dragover");
        if (name === "drop") this.#readFile(event.dataTransfer.files[0]);
      });
    }
  }

  async #readFile(file) {
    if (!file) return;
    let feature, marks, vertices;
    try {
      if (file.size > MOST_FILE_BYTES) throw new Error("it is over 32 MiB");
      feature = JSON.parse(await file.text());
      marks = outline(feature);
      vertices = marks.lines.flat().concat(marks.points);
      if (!vertices.length) throw new Error("it holds no geometry");
      if (!vertices.every(([x, y]) => Math.abs(x) <= 720 && Math.abs(y) <= 90)) {
        throw new Error("its coordinates are not degrees of longitude and latitude");
      }
    } catch (error) {
      return this.#onError(`${file.name} is not usable GeoJSON: ${error.message}`);
    }
    $("coordinates").value = "";
    this.#map.frame(vertices);
    this.#choose({ feature, isPoints: !marks.lines.length, name: file.name, fileName: file.name, marks });
  }
}
