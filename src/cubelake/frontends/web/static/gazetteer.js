// Reads a typed place: a city's name, or a latitude and a longitude as people write them.

const ANGLE = String.raw`([NSEW]?)\s*([-+]?\d*\.?\d+)\s*(?:[°º:]\s*(?:([\d.]+)\s*(?:['′’]|:|(?<=:[\d.]+))\s*(?:([\d.]+)\s*(?:["″”]|''|(?<=:[\d.]+)))?)?)?`;
const PAIRS = [`${ANGLE}()[\\s,/]+${ANGLE}()`, `${ANGLE}\\s*([NSEW])[\\s,/]*${ANGLE}\\s*([NSEW])`].map((pair) => new RegExp(`^${pair}$`));

export const cities = fetch("static/vendor/cities.json").then((response) => response.json())
  .then((rows) => rows.map(([name, country, latitude, longitude, population]) => ({ name, country, at: [longitude, latitude], population })));

const folded = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").replace(/[^\p{L}]+/gu, " ").trim().toLowerCase();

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
  const wanted = folded(text);
  const city = (await cities).find(({ name, country }) => [folded(name), folded(`${name} ${country}`), folded(name).replace(/ city$/, "")].includes(wanted));
  if (city) return { at: city.at, name: `${city.name}, ${city.country}` };
  throw new Error(`${typed} is neither coordinates, such as 48.86°N, 2.35°E, nor a capital or a city of 100,000 people.`);
}
