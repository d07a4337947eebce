// Numbers, times and units as people read them.

import { GREGORIAN } from "./calendars.js";

export const DAY = 86_400_000;

export const count = (number) => number.toLocaleString("en");

export const fields = (number) => `${count(number)} field${number === 1 ? "" : "s"}`;

export function bytes(size) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(size, 1)) / 3));
  return `${Number((size / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export const duration = (ms) => (ms < 1000 ? `${Math.round(ms)} ms` : `${(ms / 1000).toFixed(2)} s`);

export const day = (ms, calendar = GREGORIAN) => calendar.iso(ms).slice(0, 10);

export const instant = (ms, calendar) => calendar.iso(ms).slice(0, 16).replace("T00:00", "").replace("T", " ");

export function value(number, digits = 6) {
  const rounded = Number(number.toPrecision(digits));
  return rounded && Math.abs(rounded) < 1e-3 ? rounded.toExponential() : String(rounded);
}

export const period = (start, end, calendar) => {
  const [from, to] = [start, end].map((ms) => instant(ms, calendar));
  const whole = [["-01-01", 4, 366], ["-01", 7, 31], ["", 10, 1]].find(([ending, , days]) =>
    [from, to].every((text) => text.length === 10 && text.endsWith(ending)) && end - start <= days * DAY && end - start > 0.9 * days * DAY);
  return whole ? from.slice(0, whole[1]) : `${from} to ${to}`;
};

export const KEYS = { levtype: "level type", levelist: "level", number: "member", timespan: "period", gridspec: "grid" };

/** One of a field's keys. A number means nothing without its key's name. */
export function key(name, { [name]: text, levtype }) {
  if (name === "levelist" && levtype === "pl") return `${text}\u00a0hPa`;
  if (name === "timespan") return text === "fs" ? "since the start" : `over\u00a0${text}`;
  return /^[-\d.]+$/.test(text) ? `${KEYS[name] ?? name}\u00a0${text}` : text;
}

export const naturally = (a, b) => a - b || a.localeCompare(b, "en", { numeric: true });

export const units = (text) =>
  text.replace(/^\(([^()]*)\)$/, "$1").replace(/\*\*(-?\d+)/g, (_, power) => [...power].map((c) => "⁰¹²³⁴⁵⁶⁷⁸⁹"[c] ?? "⁻").join(""));

export function place(latitude, longitude) {
  const east = ((((longitude + 180) % 360) + 360) % 360) - 180;
  const part = (degrees, sides) => `${Math.abs(degrees).toFixed(2)}°${sides[Number(degrees < 0)]}`;
  return `${part(latitude, "NS")} ${part(east, "EW")}`;
}
