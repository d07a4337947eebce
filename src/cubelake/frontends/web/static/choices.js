// The form above the plot, and the request that it spells. It offers only keys that are stored.

import { chooseDates } from "./dates.js";
import { $, element, render } from "./dom.js";
import { choose, state } from "./state.js";
import { offered, reduction } from "./statistics.js";
import * as words from "./words.js";

const ALL = "all";
const NONE = "(none)";
const FIRST = ["levtype", "resolution", "levelist", "number"]; // Each choice narrows those after it.
const ONE_AT_A_TIME = ["levtype", "resolution"];
const NEVER_CHOSEN = ["calendar", "timeoffset", "gridspec", "startoffset", "endoffset"];
const MOVING_IN_TIME = ["hdate", "fcmonth", "climdate"]; // Valid times alone give no complete answer for these.
const JOINABLE = ["experiment", "expver"];
const EACH_STEP = "each step";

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
  const wanted = [...byId.keys()].find((own) => own === state.param || own.startsWith(`${state.param} (`));
  const id = wanted ?? (shared.includes("167") ? "167" : (shared[0] ?? [...byId.keys()][0]));
  const options = [...byId].map(([own, [{ name, long_name, param }]]) => [own, `${long_name || "Parameter"} (${name})${own.slice(param.length)}`]);
  render($("param"), [options, id], () => options.map((each) => option(each, id)));
  return byId.get(id);
}

function chooseKeys(parameters, simulationKeys) {
  const { asked, offers } = narrow(parameters.flatMap((each) => each.keys), simulationKeys);
  render($("other-keys"), offers, () => offers.map(({ name, options, chosen }) =>
    element("label", {}, words.KEYS[name] ?? name, element("select", { name }, ...options.map((value) => option([value, value], chosen))))));
  return asked;
}

/** Returns the statistic to `show`, if any, and one that was chosen and is `unfit` for this variable or these dates. */
function chooseStatistic(names) {
  const chosen = names.includes(state.show) ? state.show : EACH_STEP;
  render($("show"), [names, chosen], () => [EACH_STEP, ...names].map((name) => option([name, name], chosen)));
  return { show: chosen !== EACH_STEP && chosen, unfit: chosen !== state.show && state.show };
}

/** The keys that name the simulations, and those in which they differ. */
function chooseSimulations(simulations) {
  const valuesOf = (name) => unique(simulations.map(({ keys }) => keys[name]));
  const differing = Object.keys(simulations[0].keys).filter((name) => valuesOf(name).length > 1);
  const joinable = JOINABLE.find((name) => differing.includes(name));
  $("joining").hidden = !joinable;
  const join = state.join && joinable && unique([joinable, ...differing]);
  const start = ({ parameters }) => Math.min(...parameters.map(({ first }) => first));
  if (join) simulations = simulations.toSorted((a, b) => start(a) - start(b)); // The earlier has precedence.
  const keys = Object.fromEntries(Object.keys(simulations[0].keys).map((name) => [name, valuesOf(name).join("/")]));
  const runOf = (simulation) => Object.fromEntries(join.map((name) => [name, simulation.keys[name]]));
  if (join) keys.join = join.length > 1 ? simulations.map(runOf) : join[0];
  else if (differing.length > 1 && differing.includes("model")) keys.only = simulations.map((each) => differing.map((name) => `${name}:${each.keys[name]}`).join("+")).join("|");
  else if (differing.length > 1) keys.activity = ALL; // It follows from the experiment.
  return { keys, differing };
}

/** Fills the form, and returns the `job` that it spells, or a `problem`, or neither while a choice is open. */
export function follow(simulations, place) {
  if (!simulations.length) return {};
  const { keys, differing } = chooseSimulations(simulations);
  const parameters = chooseParameter(simulations);
  const asked = chooseKeys(parameters, keys);
  const { valid, wholeDays, holds, span, beyond, isBackwards, isStored, problem } = chooseDates(parameters);
  const [{ dated }] = simulations;
  $("dates").hidden = !dated;
  // The lake takes several runs of a forecast for one series, so their statistics would be pooled.
  const areRuns = differing.includes("date") || differing.includes("time");
  const { show, unfit } = chooseStatistic(dated && !areRuns ? offered(parameters, !state.partial && span) : []);
  if (dated && problem) return { problem };
  if (dated && isBackwards) return { problem: "From is later than To." };
  if (!place) return {};
  const param = unique(parameters.map(({ name }) => name)).length > 1 ? parameters[0].param : parameters[0].name;
  const isMoved = parameters.some((each) => each.keys.some((own) => MOVING_IN_TIME.some((name) => name in own)));
  const listed = isMoved && isStored && unique(parameters.map(({ times }) => JSON.stringify(times))).length === 1 && parameters[0].times;
  const beyondTheRun = Object.entries(listed || {}).filter(([name]) => !(name in keys));
  const times = dated ? { ...Object.fromEntries(beyondTheRun), valid: (show && wholeDays) || valid } : Object.fromEntries(parameters[0].axes.map((axis) => [axis, ALL]));
  const reduce = reduction(show, place);
  const naming = Object.entries(keys).filter(([name]) => !(keys.only && differing.includes(name))); // Those would ask for every combination.
  const request = { ...Object.fromEntries(naming), param, ...asked, match: "exact", ...times, ...(reduce && { reduce }), feature: place.feature };
  // Valid times that a run does not reach ask nothing of it, so the lake would not miss it.
  const lacking = simulations.filter((each) => areRuns && !each.parameters.some((own) => parameters.includes(own) && holds(own)));
  return { job: { query: { request, partial: state.partial }, simulations, lacking, place, show, unfit, isJoined: "join" in keys, beyond: dated ? beyond : [] } };
}

$("choices").addEventListener("submit", (event) => event.preventDefault());
$("other-keys").addEventListener("change", ({ target }) => choose({ keys: { ...state.keys, [target.name]: target.value } }));
for (const id of ["param", "show"]) $(id).addEventListener("change", ({ target }) => choose({ [id]: target.value }));
for (const id of ["partial", "join"]) {
  $(id).checked = state[id];
  $(id).addEventListener("change", ({ target }) => choose({ [id]: target.checked }));
}
