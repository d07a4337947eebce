// The listing's streams, merged over sites into simulations.

export const DAY = 86_400_000;
const WITHIN_A_SIMULATION = ["param", "levtype", "levelist", "number", "resolution", "timespan", "gridspec"];
const IN_TITLE = ["model", "experiment"];
const STEP_UNITS = { "": 3_600_000, m: 60_000, s: 1000 };

function base(key) {
  const date = key.date ?? `${key.year.padStart(4, "0")}${key.month.padStart(2, "0")}01`;
  const time = key.time ?? "0000";
  return Date.parse(`${date.slice(0, 4)}-${date.slice(4, 6)}-${date.slice(6)}T${time.slice(0, 2)}:${time.slice(2, 4)}Z`);
}

function valid(key) {
  const [, amount, unit] = (key.step ?? "0").match(/(-?\d+)([ms]?)/);
  return base(key) + amount * STEP_UNITS[unit];
}

function identify(stream) {
  const own = Object.entries(stream.keys).filter(([name]) => !WITHIN_A_SIMULATION.includes(name));
  const keys = Object.fromEntries(own.map(([name, values]) => [name, values.toSorted().join("/")]));
  const id = JSON.stringify([Object.entries(keys).sort(), Object.keys(stream.first)]);
  return { id, keys };
}

export function gather(listing) {
  const found = new Map();
  for (const { site, reachable, streams } of listing.sites) {
    for (const stream of streams.filter(({ steps }) => steps)) {
      const { id, keys } = identify(stream);
      if (!found.has(id)) found.set(id, { id, keys, axes: Object.keys(stream.first), parts: [] });
      const times = { first: valid(stream.first), last: valid(stream.last) };
      const bases = { firstBase: base(stream.first), lastBase: base(stream.last) };
      found.get(id).parts.push({ site, reachable, stream, ...times, ...bases });
    }
  }
  return [...found.values()].map(summarize).sort((a, b) => a.title.localeCompare(b.title) || a.id.localeCompare(b.id));
}

function summarize(simulation) {
  const { keys, parts } = simulation;
  parts.sort((a, b) => a.first - b.first);
  const least = (pick) => parts.reduce((low, part) => Math.min(low, pick(part)), Infinity);
  const most = (pick) => -least((part) => -pick(part));
  const total = (name) => parts.reduce((sum, part) => sum + part.stream[name], 0);
  const choices = {};
  for (const name of WITHIN_A_SIMULATION) {
    choices[name] = [...new Set(parts.flatMap((part) => part.stream.keys[name] ?? []))];
  }
  return {
    ...simulation,
    title: IN_TITLE.map((name) => keys[name]).filter(Boolean).join(" · ") || parts[0].stream.name,
    details: Object.entries(keys).filter(([name]) => !IN_TITLE.includes(name)),
    choices,
    names: Object.assign({}, ...parts.map((part) => part.stream.names)),
    first: least((part) => part.first),
    last: most((part) => part.last),
    firstBase: least((part) => part.firstBase),
    lastBase: most((part) => part.lastBase),
    expires: least((part) => part.stream.first_expiry * 1000),
    fields: total("fields"),
    bytes: total("bytes"),
    sequence: total("sequence"),
  };
}

/** One request is a cross product, so it can hold simulations that differ in one key only. */
export function fitOneRequest(simulations) {
  const shape = ({ keys, axes }) => [Object.keys(keys).sort(), axes].join();
  const varies = (name) => new Set(simulations.map(({ keys }) => keys[name])).size > 1;
  return new Set(simulations.map(shape)).size === 1 && Object.keys(simulations[0].keys).filter(varies).length <= 1;
}
