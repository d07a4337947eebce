// Numbers, times and units as people read them.

export const count = (number) => number.toLocaleString("en");

export function bytes(size) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(size, 1)) / 3));
  return `${Number((size / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export const duration = (ms) => (ms < 1000 ? `${Math.round(ms)} ms` : `${(ms / 1000).toFixed(2)} s`);

export const day = (ms) => new Date(ms).toISOString().slice(0, 10);

export const instant = (ms) => new Date(ms).toISOString().slice(0, 16).replace("T00:00", "").replace("T", " ");

export function value(number, digits = 5) {
  const rounded = Number(number.toPrecision(digits));
  return rounded && Math.abs(rounded) < 1e-3 ? rounded.toExponential() : String(rounded);
}

/** A number means nothing without its key's name. */
export const key = (name, text) => (/^[\d.]+$/.test(text) ? `${name}\u00a0${text}` : text);

export const units = (text) =>
  text.replace(/\*\*(-?\d+)/g, (_, power) => [...power].map((c) => "⁰¹²³⁴⁵⁶⁷⁸⁹"[c] ?? "⁻").join(""));

export function place(latitude, longitude) {
  const east = ((((longitude + 180) % 360) + 360) % 360) - 180;
  const part = (degrees, sides) => `${Math.abs(degrees).toFixed(2)}°${sides[Number(degrees < 0)]}`;
  return `${part(latitude, "NS")} ${part(east, "EW")}`;
}
