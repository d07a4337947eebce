// The chosen place as the lake reads it. The map shades that, so it shows the ground that is cut.

import * as api from "./api.js";
import { mark } from "./map.js";
import { changes, state } from "./state.js";

let latest = {}; // the place that was last sent, and once it is read, the `outline` or a `problem`
let isFramed = true;

/** Whether the map is to move to the next place. */
export const frameNext = (framed) => (isFramed = framed);

async function read(own) {
  const { feature, name, fileName, columns } = own.place;
  mark(null);
  try {
    const { features, by, ...geometry } = await api.place(feature);
    if (own === latest) mark(geometry, { framed: isFramed });
    own.outline = { feature, name: String(name), fileName, columns, features, by, isPoints: geometry.type === "MultiPoint", isArea: geometry.type === "MultiPolygon" };
  } catch (error) {
    own.problem = `${fileName ?? "The place"} cannot be used: ${error.message}`;
    own.retryAt = error.code === "bad_request" ? Infinity : Date.now() + 1000;
  }
  changes.dispatchEvent(new Event("outline"));
}

/** Has neither `outline` nor `problem` until the lake has answered, which the event `outline` tells. */
export function current() {
  if (latest.place !== state.place || Date.now() > latest.retryAt) read((latest = { place: state.place }));
  return latest;
}
