// The list of simulations: reading it, filtering it, and which are ticked.

import * as api from "./api.js";
import { isoOf } from "./calendars.js";
import { card, title } from "./cards.js";
import { $, element, render } from "./dom.js";
import { silent } from "./sites.js";
import { choose, state } from "./state.js";
import * as words from "./words.js";

const GROWING_FOR = 30_000;
const MOST_SHOWN = 200;
const FOLLOWS = { activity: "experiment", realization: "model", grid_label: "model" }; // keys that may change with another

const growth = new Map(); // by name: the latest time that a simulation has had, and when that rose
let cards = new Map(); // by name: the simulations that are listed
let ticked = new Map(); // by name: the simulation with its parameters, or why it cannot be had
let searched = "";
let unticked = ""; // why the last tick took the others away

const isGrowing = ({ name }) => Date.now() - growth.get(name)?.at < GROWING_FOR;

/** A variable, level or member that has gone is still offered, so that asking for it brings the lake's reason. */
function withWhatHasGone(now, { parameters: before = [] } = {}) {
  const isSame = (a, b) => a.param === b.param && `${a.axes}` === `${b.axes}`;
  const isHeld = (product, products) => Object.entries(product).every(([name, values]) =>
    products.every((own) => !own[name]) || values.every((value) => products.some((own) => own[name]?.includes(value))));
  const parameters = now.parameters.map((each) => {
    const gone = before.find((old) => isSame(old, each))?.keys.filter((product) => !isHeld(product, each.keys)) ?? [];
    return { ...each, keys: [...each.keys, ...gone] };
  });
  return { ...now, parameters: [...parameters, ...before.filter((old) => !parameters.some((each) => isSame(old, each)))] };
}

/** One that has left the list is remembered, so that asking for it brings the lake's reason. */
async function readOne(name) {
  try {
    return withWhatHasGone((await api.simulations({ name })).simulations[0], ticked.get(name));
  } catch (error) {
    if (!["not_found", "incomplete"].includes(error.code)) throw error;
    const known = ticked.get(name);
    return known?.name ? { ...known, gone: error.code === "not_found" } : `Not found: ${error.message}. Choose another simulation.`;
  }
}

export async function read() {
  const [search, names] = [$("filter").value.trim(), state.simulations];
  const [listing, ...details] = await Promise.all([api.simulations({ search, limit: MOST_SHOWN }), ...names.map(readOne)]);
  return { ...listing, search, details: new Map(names.map((name, n) => [name, details[n]])) };
}

/** What is ticked, unless some of it is `lost`. */
export function current() {
  const all = state.simulations.map((name) => ticked.get(name));
  const lost = all.find((each) => typeof each === "string");
  return { chosen: lost || !all.every(Boolean) ? [] : all, lost };
}

function noteOn({ simulations, count, partial, search }) {
  if (count) return count > simulations.length && `${words.count(count - simulations.length)} more: narrow the filter.`;
  const none = search ? "Nothing matches" : partial ? "Nothing is listed" : "The lake is empty. Add GRIB with cubelake ingest";
  return `${none}${partial ? `, but ${silent().join(", ")} may hold data` : ""}.`;
}

export function show(listing) {
  const { simulations, details, search } = listing;
  const [isFirst, isNewSearch, note] = [!ticked.size, search !== searched, noteOn(listing)];
  [ticked, searched, cards] = [details, search, new Map(simulations.map((each) => [each.name, each]))];
  for (const { name, last, last_saved = last } of simulations) {
    const before = growth.get(name);
    growth.set(name, { last: Math.max(last_saved, before?.last ?? last), at: last > before?.last ? Date.now() : before?.at });
  }
  const unlisted = current().chosen.filter(({ name }) => !cards.has(name)).map(title).join(", ");
  $("unlisted").textContent = unlisted ? `Ticked, but not in this list: ${unlisted}. Ticking another replaces it.` : unticked;
  $("totals").textContent = `${words.fields(listing.fields)}, ${words.bytes(listing.bytes)}`;
  $("ticked").textContent = current().chosen.map(title).join(", ");
  const cardOf = (each) => card(each, { checked: state.simulations.includes(each.name), isGrowing: isGrowing(each), onchange: () => toggle(each) });
  render($("simulations"), [simulations, note, state.simulations, simulations.map(isGrowing)], () =>
    [...simulations.map(cardOf), note && element("li", { className: "note" }, note)]);
  if (isFirst) $("simulations").querySelector(":checked")?.closest("li").scrollIntoView({ block: "nearest" });
  const listed = state.simulations.map((name) => cards.get(name)).find(Boolean);
  if (!state.simulations.length && simulations.length) toggle(simulations[0]);
  else if (isNewSearch && listed?.found) choose(variableFound(listed));
}

/** The choices that show what the filter found in a simulation. */
function variableFound({ keys, found: { param, gridspec, ...others } = {} }) {
  if (!param) return {};
  const single = Object.entries(others).filter(([name, values]) => values.length === 1 && !(name in keys));
  return { param: param.includes($("param").value) ? $("param").value : param[0], keys: Object.fromEntries(single.map(([name, [value]]) => [name, value])) };
}

/** Simulations that differ in one key can be compared. Returns the keys that prevent it. */
function keysAtOdds(simulations) {
  const names = [...new Set(simulations.flatMap(({ keys }) => Object.keys(keys)))];
  const varying = names.filter((name) => new Set(simulations.map(({ keys }) => keys[name])).size > 1);
  const free = varying.filter((name) => !varying.includes(FOLLOWS[name]));
  return free.length > 1 || varying.some((name) => simulations.some(({ keys }) => !(name in keys))) ? varying : [];
}

/** The last one stays ticked. Ticks that cannot be seen in the list are dropped. */
function toggle(simulation) {
  const others = state.simulations.filter((name) => name !== simulation.name).map((name) => cards.get(name)).filter(Boolean);
  const isLeaving = state.simulations.includes(simulation.name) && others.length > 0;
  const atOdds = isLeaving ? [] : keysAtOdds([...others, simulation]);
  const kept = isLeaving ? others : atOdds.length ? [simulation] : [...others, simulation];
  unticked = atOdds.length ? `Unticked ${others.map(title).join(", ")}. Simulations share a plot only if they differ in the value of one key, and these differ in ${atOdds.join(", ")}.` : "";
  const isElsewhen = ({ first, last }) => state.from > isoOf(last).slice(0, 10) || (state.to && state.to < isoOf(first).slice(0, 10));
  choose({ simulations: kept.map(({ name }) => name), ...variableFound(kept.at(-1)), ...(kept.every(isElsewhen) && { from: "", to: "" }) });
  for (const box of $("simulations").querySelectorAll("input")) box.checked = state.simulations.includes(box.name);
}
