// Reads a typed place: a city's name, or a latitude and a longitude as people write them.

import { folded } from "./folded.js";

const ANGLE = String.raw`([NSEW]?)\s*([-+]?\d*\.?\d+)\s*(?:[°º:]\s*(?:([\d.]+)\s*(?:['′’]|:|(?<=:[\d.]+))\s*(?:([\d.]+)\s*(?:["″”]|''|(?<=:[\d.]+)))?)?)?`;
const PAIRS = [`${ANGLE}()[\\s,/]+${ANGLE}()`, `${ANGLE}\\s*([NSEW])[\\s,/]*${ANGLE}\\s*([NSEW])`].map((pair) => new RegExp(`^${pair}$`));

const COUNTRIES = new Intl.DisplayNames("en", { type: "region" });
const ALSO_CALLED = { GB: ["uk", "england", "scotland", "wales"], US: ["usa"] };

const load = async (name) => (await fetch(`static/vendor/${name}.json`)).json();

/** The largest come first. */
export const cities = load("cities").then((rows) => rows.map(([name, country, latitude, longitude, population]) =>
  ({ name, country, label: `${name}, ${country}`, at: [longitude, latitude], population })));

/** By its own name, or else by one in another language. A country may follow, as a code or in English. */
async function findCity(text) {
  const [all, wanted] = [await cities, folded(text)];
  const countries = ({ country }) => [folded(country), folded(COUNTRIES.of(country)), ...(ALSO_CALLED[country] ?? [])];
  const isMeant = (name, city) => wanted === name || (wanted.startsWith(`${name} `) && countries(city).includes(wanted.slice(name.length + 1)));
  const named = wanted && all.find((city) => [folded(city.name), folded(city.name).replace(/ city$/, "")].some((name) => isMeant(name, city)));
  if (named || !wanted) return named;
  const aliases = await load("aliases");
  return all.find((city, n) => aliases[n].split(",").some((name) => isMeant(name, city)));
}

function angle([before, degrees, minutes = 0, seconds = 0, after]) {
  const side = before || after;
  const isSound = minutes < 60 && seconds < 60 && !(side && degrees.startsWith("-"));
  const size = isSound ? Math.abs(degrees) + minutes / 60 + seconds / 3600 : NaN;
  return { value: degrees.startsWith("-") || /[SW]/.test(side) ? -size : size, isLongitude: side ? /[EW]/.test(side) : null };
}

/** Returns { at: [longitude, latitude], name } or throws. Of namesakes, the largest is meant. */
export async function locate(typed) {
  const hasDecimalCommas = /^[^,.]*\d,\d[^,.]*,?\s[^,.]*\d,\d[^,.]*$/.test(typed);
  const text = (hasDecimalCommas ? typed.replace(/(\d),(\d)/g, "$1.$2") : typed).replace(/[()]/g, "").replaceAll("−", "-").trim();
  const parts = PAIRS.map((pair) => pair.exec(text.toUpperCase())).find(Boolean);
  if (parts) {
    const pair = [angle(parts.slice(1, 6)), angle(parts.slice(6))];
    const [latitude, longitude] = pair[0].isLongitude ? pair.reverse() : pair;
    const isSound = !latitude.isLongitude && longitude.isLongitude !== false && Math.abs(latitude.value) <= 90 && Math.abs(longitude.value) <= 360;
    if (isSound) return { at: [longitude.value, latitude.value] };
    throw new Error(`${typed} is off the globe. Give the latitude first, as in 48.86, 2.35.`);
  }
  const city = await findCity(text);
  if (city) return { at: city.at, name: city.label };
  throw new Error(`${typed} is neither coordinates, such as 48.86°N, 2.35°E, nor a capital or a city of 100,000 people.`);
}
