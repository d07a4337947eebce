// The sites in the header, and the simulations as the gateway lists them.

import * as api from "./api.js";
import { $, element, render, swatch } from "./dom.js";
import { choose, state } from "./state.js";
import * as words from "./words.js";

const SITE_COLOURS = ["#2aa9c9", "#8b7be8", "#e2a336", "#3fb58a", "#d977b5", "#7c9a3a", "#5b8def", "#a9846a"];
const IN_TITLE = ["model", "experiment"];
const GROWING_FOR = 30_000;
const MOST_SHOWN = 200;

const growth = new Map(); // by name: a simulation's last time, and when that rose
let sites = [];
let cards = new Map(); // by name: the simulations that are listed
let ticked = new Map(); // by name: the simulation with its parameters, or why it cannot be had

export const title = ({ keys, name }) => IN_TITLE.map((key) => keys[key]).filter(Boolean).join(" · ") || name;
const colour = (name) => SITE_COLOURS[sites.findIndex(({ site }) => site === name) % SITE_COLOURS.length];
const silent = () => sites.filter(({ reachable }) => !reachable).map(({ site }) => site);
const isGrowing = ({ name }) => Date.now() - growth.get(name)?.at < GROWING_FOR;

export async function read() {
  const one = (name) => api.simulations({ name }).then(({ simulations }) => [name, simulations[0]], (error) => {
    if (error.code === "not_found") return [name, `${name} is no longer in the lake: it has expired. Choose another simulation.`];
    if (error.code === "incomplete") return [name, `Not found: ${error.message}.`];
    throw error;
  });
  const all = api.simulations({ search: $("filter").value, limit: MOST_SHOWN });
  const [listing, ...details] = await Promise.all([all, ...state.simulations.map(one)]);
  return { ...listing, details: new Map(details) };
}

/** What is ticked, unless some of it is `lost`. */
export function current() {
  const all = state.simulations.map((name) => ticked.get(name));
  const lost = all.find((each) => typeof each === "string");
  const chosen = lost || !all.every(Boolean) ? [] : all.map((each) => ({ ...each, growing: isGrowing(each) }));
  return { chosen, lost, silent: silent() };
}

export function showOutage(text) {
  render($("outage"), text, () => [text]);
  $("outage").hidden = !text;
}

export function showSites(listed) {
  sites = listed;
  $("sites").replaceChildren(...sites.map(({ site, reachable }) =>
    element("li", { className: reachable ? "" : "down" }, swatch(colour(site)), site, element("small", {}, reachable ? "up" : "down"))));
  const sentence = ({ site, reachable, heard }) =>
    !reachable && `${site} is down${heard ? `, last heard at ${new Date(heard * 1000).toLocaleTimeString()}` : ""}.`;
  const down = sites.map(sentence).filter(Boolean).join(" ");
  showOutage(down && `${down} Data held there cannot be read, and may be missing from this list.`);
}

export function show({ sites: listed, simulations, details, count, fields, bytes, partial }) {
  showSites(listed);
  const isFirst = !ticked.size;
  ticked = details;
  cards = new Map(simulations.map((each) => [each.name, each]));
  for (const { name, last } of [...simulations, ...details.values()].filter((each) => each.name)) {
    const before = growth.get(name);
    growth.set(name, { last, at: last > before?.last ? Date.now() : before?.at });
  }
  const none = $("filter").value.trim() ? "Nothing matches" : partial ? "Nothing is listed" : "The lake is empty. Add GRIB with cubelake ingest";
  const note = count > simulations.length ? `${words.count(count - simulations.length)} more: narrow the filter.`
    : !count && `${none}${partial ? `, but ${silent().join(", ")} may hold data` : ""}.`;
  $("totals").textContent = `${words.fields(fields)}, ${words.bytes(bytes)}`;
  $("ticked").textContent = current().chosen.map(title).join(", ");
  render($("simulations"), [simulations, note, state.simulations, simulations.map(isGrowing)], () =>
    [...simulations.map(card), note && element("li", { className: "note" }, note)]);
  if (isFirst) $("simulations").querySelector(":checked")?.closest("li").scrollIntoView({ block: "nearest" });
  if (!state.simulations.length && count) choose({ simulations: [simulations[0].name] });
}

function card(simulation) {
  const { name, keys, dated, first, last, params, fields, bytes } = simulation;
  const onchange = () => toggle(simulation);
  const share = (seconds) => `${(100 * seconds) / (last - first || 1)}%`;
  const marked = (held) => ({ className: held.reachable ? "" : "down" });
  const segment = (held) => element("span", {
    ...marked(held), style: { left: share(held.first - first), width: share(held.last - held.first), background: colour(held.site) },
  });
  const times = (held) => [...new Set([held.first, held.last])].map((seconds) => words.instant(seconds * 1000)).join(" to ");
  const row = (held) => [
    element("span", marked(held), swatch(colour(held.site)), held.site, !held.reachable && " (down)"),
    element("span", {}, dated ? times(held) : "a climatology", held.steps > 1 && `, ${words.count(held.steps)}\u00a0steps`),
  ];
  const others = Object.keys(keys).filter((key) => !IN_TITLE.includes(key));
  return element("li", {}, element("label", { title: name },
    element("span", { className: "name" }, element("input", { type: "checkbox", name, checked: state.simulations.includes(name), onchange }),
      title(simulation), isGrowing(simulation) && element("small", { className: "growing" }, "growing")),
    element("small", {}, others.map((key) => words.key(key, keys)).join(" · ")),
    element("span", { className: "timeline" }, ...simulation.sites.map(segment)),
    element("span", { className: "holding" }, ...simulation.sites.flatMap(row)),
    element("small", {}, params.slice(0, 8).join(", "), params.length > 8 && ` and ${params.length - 8} more`),
    element("small", {}, `${words.fields(fields)}, ${words.bytes(bytes)} · kept until ${words.day(simulation.first_expiry * 1000)}`),
  ));
}

/** One request is a cross product, so it can hold simulations that differ in one key only. */
function fitOneRequest(simulations) {
  const values = (pick) => new Set(simulations.map(({ keys }) => pick(keys))).size;
  const varying = Object.keys(simulations[0].keys).filter((name) => values((keys) => keys[name]) > 1);
  const follows = (name) => name === "activity" && varying.includes("experiment");
  return values((keys) => Object.keys(keys).join()) === 1 && varying.filter((name) => !follows(name)).length <= 1;
}

/** The last one stays ticked. */
function toggle(simulation) {
  const known = (name) => ticked.get(name) ?? cards.get(name); // One that was just ticked has no details yet.
  const others = state.simulations.filter((name) => name !== simulation.name).map(known).filter((each) => each?.name);
  const isLeaving = state.simulations.includes(simulation.name) && others.length > 0;
  const kept = isLeaving ? others : fitOneRequest([...others, simulation]) ? [...others, simulation] : [simulation];
  const isElsewhen = ({ first, last }) => state.from > words.day(last * 1000) || (state.to && state.to < words.day(first * 1000));
  choose({ simulations: kept.map(({ name }) => name), ...(kept.every(isElsewhen) && { from: "", to: "" }) });
  for (const box of $("simulations").querySelectorAll("input")) box.checked = state.simulations.includes(box.name);
}
