// A dropped table of stations. The gateway reads it, and a form names its columns.

import * as api from "./api.js";
import { $ } from "./dom.js";

export const isTable = (file) => /\.(csv|tsv|txt)$/i.test(file.name);

async function placeOf(file) {
  const columns = Object.fromEntries([...new FormData($("columns"))].filter(([, title]) => title.trim()));
  const csv = await file.text();
  if (csv.includes("\ufffd")) throw new Error('save it as UTF-8, which Excel calls "CSV UTF-8"');
  const { points, names, ids } = await api.stations({ csv, ...columns });
  const features = points.map(([y, x], at) =>
    ({ type: "Feature", geometry: { type: "Point", coordinates: [x, y] }, properties: { name: names?.[at], id: ids?.[at] } }));
  return { feature: { type: "FeatureCollection", features }, name: file.name, fileName: file.name, columns };
}

/** Reads it now, and again whenever its columns are named. */
export function readTable(file, choosePlace, refuse) {
  const read = () => placeOf(file).then(choosePlace, ({ message }) => refuse(`${file.name} cannot be used: ${message}`));
  $("columns").reset();
  $("columns").hidden = false;
  $("columns").onsubmit = (event) => {
    event.preventDefault();
    read();
  };
  return read();
}
