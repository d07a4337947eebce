// The form above the plot, and the request that it spells. It offers only keys that are stored.

import { $, element, render } from "./dom.js";
import { choose, state } from "./state.js";
import { reduction, STATISTICS } from "./statistics.js";
import * as words from "./words.js";

const ALL = "all";
const NONE = "(none)";
const FIRST = ["levtype", "resolution", "levelist", "number"]; // Each choice narrows those after it.
const ONE_AT_A_TIME = ["levtype", "resolution"];
const NEVER_CHOSEN = ["gridspec", "startoffset", "endoffset"];
const JOINABLE = ["experiment", "expver"];
const TYPING_PAUSE = 500;

const unique = (values) => [...new Set(values)];
const option = ([value, label], chosen) => new Option(label, value, false, value === chosen);

/** Goes through the keys in turn. Returns what the request says of each, and what can be chosen. */
function narrow(products, simulationKeys) {
  const [asked, offers] = [{}, []];
  for (const name of unique([...FIRST, ...products.flatMap(Object.keys)])) {
    const own = (product) => product[name] ?? [NONE];
    const values = unique(products.flatMap(own)).sort(words.naturally);
    // `all` of a key that names simulations would reach into others.
    let value = values.length === 1 ? values[0] : name in simulationKeys ? values.join("/") : ALL;
    if (values.length > 1 && !NEVER_CHOSEN.includes(name)) {
      const options = ONE_AT_A_TIME.includes(name) ? values : [ALL, ...values];
      const chosen = options.includes(state.keys[name]) ? state.keys[name] : options[0];
      offers.push({ name, options, chosen });
      if (chosen !== ALL) products = products.filter((product) => own(product).includes((value = chosen)));
    }
    if (value !== NONE) asked[name] = value;
  }
  return { asked, offers };
}

function chooseParameter(simulations) {
  const idOf = ({ param, axes }, all) => (all.some((x) => x.param === param && `${x.axes}` !== `${axes}`) ? `${param} (${axes})` : param);
  const all = simulations.flatMap(({ parameters }) => parameters);
  const byId = Map.groupBy(all, (each) => idOf(each, all));
  const shared = [...byId.keys()].filter((id) => byId.get(id).length === simulations.length);
  const id = byId.has(state.param) ? state.param : shared.includes("167") ? "167" : (shared[0] ?? [...byId.keys()][0]);
  const options = [...byId].map(([own, [{ name, long_name, param }]]) => [own, `${long_name || "Parameter"} (${name})${own.slice(param.length)}`]);
  render($("param"), [options, id], () => options.map((each) => option(each, id)));
  return byId.get(id);
}

const monthStart = (time, later) => Date.UTC(new Date(time).getUTCFullYear(), new Date(time).getUTCMonth() + later);
const isoTime = (ms) => new Date(ms).toISOString().replace(".000", "");

/** The key `valid`. An end that nobody typed is where each series ends. */
function chooseTimes(parameters, isGrowing) {
  const ends = (name) => parameters.map((each) => each[name] * 1000);
  // A seasonal mean is valid at its month's end, but is plotted and chosen as that month.
  const isSeasonal = parameters.every(({ axes, keys }) => !axes.includes("step") && keys.every(({ fcmonth }) => fcmonth));
  let [first, last] = [Math.min(...ends("first")), Math.max(...ends("last"))];
  if (isSeasonal) [first, last] = [monthStart(first, -1), last - words.DAY];
  for (const [id, ms] of [["from", first], ["to", last]]) {
    const shown = state[id] || words.day(ms);
    if (document.activeElement !== $(id) && $(id).value !== shown) $(id).value = shown;
  }
  $("all-dates").hidden = !state.from && !state.to;
  // The end of a growing one is spelled out, so that a download has no more steps than the plot.
  const sharedLast = Math.min(...ends("last"));
  const end = isGrowing && sharedLast >= Math.max(...ends("first")) ? isoTime(sharedLast) : "..";
  const typed = (id, ms) => state[id] && state[id] !== words.day(ms) && (isSeasonal ? isoTime(monthStart(state[id], 1)) : state[id]);
  return `${typed("from", first) || ".."}/to/${typed("to", last) || end}`;
}

/** Returns the body for /v1/extract as `query`, or a `problem`, or neither while a choice is open. */
export function follow(simulations) {
  if (!simulations.length) return {};
  const differing = Object.keys(simulations[0].keys).filter((name) => unique(simulations.map(({ keys }) => keys[name])).length > 1);
  const joinable = JOINABLE.find((name) => differing.includes(name));
  $("joining").hidden = !joinable;
  const join = state.join && joinable && unique([joinable, ...differing]).join("/");
  const start = ({ parameters }) => Math.min(...parameters.map(({ first }) => first));
  if (join) simulations = simulations.toSorted((a, b) => start(a) - start(b)); // The earlier has precedence.
  const [{ keys, dated }] = simulations;
  const parameters = chooseParameter(simulations);
  const { asked, offers } = narrow(parameters.flatMap((each) => each.keys), keys);
  render($("other-keys"), offers, () => offers.map(({ name, options, chosen }) =>
    element("label", {}, words.KEYS[name] ?? name, element("select", { name }, ...options.map((value) => option([value, value], chosen))))));
  $("dates").hidden = !dated;
  const valid = chooseTimes(parameters, !join && simulations.some(({ growing }) => growing));
  if (dated && state.from && state.to && state.from > state.to) return { problem: "From is later than To." };
  if (!state.place) return {};
  const request = Object.fromEntries(Object.keys(keys).map((name) => [name, unique(simulations.map((each) => each.keys[name])).join("/")]));
  if (!join && differing.length > 1) request.activity = ALL; // It follows from the experiment.
  const param = unique(parameters.map(({ name }) => name)).length > 1 ? parameters[0].param : parameters[0].name;
  const times = dated ? { valid } : Object.fromEntries(parameters[0].axes.map((axis) => [axis, ALL]));
  const reduce = reduction(state.show, !state.place.isPoints);
  Object.assign(request, { param }, asked, { match: "exact" }, times, reduce && { reduce }, join && { join }, { feature: state.place.feature });
  return { query: { request, partial: state.partial } };
}

$("show").append(...Object.keys(STATISTICS).map((name) => option([name, name], state.show)));
$("choices").addEventListener("submit", (event) => event.preventDefault());
$("other-keys").addEventListener("change", ({ target }) => choose({ keys: { ...state.keys, [target.name]: target.value } }));
for (const id of ["partial", "join"]) {
  $(id).checked = state[id];
  $(id).addEventListener("change", ({ target }) => choose({ [id]: target.checked }));
}
$("all-dates").addEventListener("click", () => choose({ from: "", to: "" }));
for (const id of ["param", "show"]) $(id).addEventListener("change", ({ target }) => choose({ [id]: target.value }));
for (const id of ["from", "to"]) {
  // While it is typed, a date is briefly impossible, or in the year 2. Neither is a choice.
  let timer;
  $(id).addEventListener("change", ({ target }) => {
    clearTimeout(timer);
    const { value } = target;
    if (/^\d{4}-/.test(value)) timer = setTimeout(() => choose({ [id]: value }), document.activeElement === target ? TYPING_PAUSE : 0);
  });
  $(id).addEventListener("blur", ({ target }) => {
    if (target.value ? timer : true) choose({ [id]: /^\d{4}-/.test(target.value) ? target.value : "" });
    timer = clearTimeout(timer);
  });
}
