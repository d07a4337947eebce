// Asks for a series and shows it, with what it cost and what it lacks.

import * as api from "./api.js";
import { title as nameOf } from "./catalog.js";
import * as chart from "./chart.js";
import { curvesOf } from "./curves.js";
import { $, element, render } from "./dom.js";
import { snippet } from "./snippets.js";
import { isLinkable, state } from "./state.js";
import { STATISTICS } from "./statistics.js";
import * as words from "./words.js";

const MOST_CURVES = 64;
const MOST_MISSING = 100;
const RETRY_AFTER = 4000;
const PASSING = ["unavailable", "overloaded", "internal", "unreachable", "lost"]; // errors and reasons that may end by themselves

let last = {}; // the latest request: what was chosen, what was stored, and when to try again
let asking = null;
let shown = null;

/** Asks if the choices have changed, or else the data, or if what went wrong may have passed. */
export function follow(query, simulations, silent) {
  const choice = JSON.stringify(state);
  const data = JSON.stringify([query, simulations.map(({ fields, last_expiry }) => [fields, last_expiry]), silent]);
  const isNew = choice !== last.choice;
  if (!isNew && (asking || (data === last.data && !(Date.now() > last.retryAt)))) return;
  last = { choice, data, job: { query, simulations, place: state.place, show: STATISTICS[state.show]?.length && state.show } };
  ask(isNew);
}

async function ask(isNew) {
  asking?.abort();
  const [own, { job }, began] = [(asking = new AbortController()), last, Date.now()];
  const timer = setInterval(() => {
    $("progress").hidden = false;
    $("waited").textContent = `Waiting for the lake: ${Math.round((Date.now() - began) / 1000)} s`;
  }, 700);
  own.signal.addEventListener("abort", () => clearInterval(timer));
  if (isNew) setBusy(true);
  const attempt = () => api.series(job.query, own.signal).catch((error) => error);
  let outcome = await attempt();
  // Whoever typed no dates asked for what is stored. Its gaps are marked, but are no reason to refuse.
  if (outcome.code === "incomplete" && !state.from && !state.to && outcome.missing.every(({ reason }) => reason === "absent")) {
    job.query = { ...job.query, partial: true };
    outcome = await attempt();
  }
  if (own.signal.aborted) return;
  stopAsking();
  if (outcome instanceof Error) explain(outcome, job.query, { clear: true });
  else present(outcome, job);
  const mayPass = outcome instanceof Error && PASSING.includes(outcome.code ?? "unavailable");
  if (mayPass || outcome.missing?.some(({ reason }) => PASSING.includes(reason))) last.retryAt = Date.now() + RETRY_AFTER;
  if (isNew) $("outcome").scrollIntoView({ block: "nearest" });
}

function stopAsking() {
  asking?.abort();
  asking = null;
  $("progress").hidden = true;
  setBusy(false);
}

function setBusy(isBusy) {
  $("answer").setAttribute("aria-busy", isBusy);
  $("actions").disabled = isBusy; // The dimmed plot is not what the form says.
}

function notify(kind, lead, missing = [], ...buttons) {
  Object.assign($("notice"), { className: kind, hidden: false });
  render($("notice"), [lead, missing, buttons.length], () => [
    element("strong", {}, lead),
    missing.length && element("ul", {}, ...missing.map((line) => element("li", {}, line))),
    ...buttons,
  ]);
}

function clear() {
  shown = null;
  chart.show([]);
  $("title").textContent = $("notes").textContent = "";
  $("facts").hidden = $("empty").hidden = true;
}

export function refuse(message, { clear: isPlotWrong = false } = {}) {
  if (isPlotWrong) {
    stopAsking();
    clear();
    last = {};
  }
  notify("refused", message);
}

/** Keys that only repeat the request are left out. */
function missingLines(missing, { request }) {
  const line = ({ key, reason, count, site }) => {
    if (key.share_covered) return `the grid covers only ${Math.floor(100 * key.share_covered)}% of the area`;
    if (reason === "unreachable" && !count) return `${site} is unreachable, and may hold more of this`;
    const keys = Object.entries(key).filter(([name, value]) => request[name] !== value).map((pair) => pair.join("=")).join(", ");
    return `${{ incomplete: "only in part", uncovered: "off the grid" }[reason] ?? reason}${site ? ` (${site})` : ""}${count ? `, ${words.fields(count)}` : ""}: ${keys}`;
  };
  const lines = [...new Set(missing.map(line))];
  return lines.length > MOST_MISSING ? [...lines.slice(0, MOST_MISSING), `and ${lines.length - MOST_MISSING} more`] : lines;
}

function explain(error, query, options = {}) {
  if (options.clear) clear();
  const retry = element("button", { onclick: () => ask(true) }, "Retry");
  if (!error.missing?.length) return notify("refused", `Refused: ${error.message}`, [], retry);
  const accept = element("button", { onclick: () => $("partial").click() }, "Show the rest, marked as partial");
  notify("refused", "Refused, because the answer would be incomplete:", missingLines(error.missing, query), ...(query.partial ? [] : [accept]), retry);
}

/** What every curve has in common, as parts of a title. */
function describe({ series }, { simulations, place, show }, cell) {
  const [{ key, long_name, short_name, units }] = series;
  const named = new Set(simulations.flatMap(({ parameters }) => parameters.flatMap(({ keys }) => keys.flatMap(Object.keys))));
  const isShared = (name) => key[name] && series.every((each) => each.key[name] === key[name]);
  const isTelling = (name) => !["gridspec", "resolution"].includes(name) && !(name === "levtype" && ["pl", "sfc"].includes(key[name]));
  const where = place.isPoints ? `at ${place.name}${cell && cell !== place.name ? ` (cell ${cell})` : ""}` : `mean over ${place.name}`;
  const keys = [...named].filter((name) => isShared(name) && isTelling(name)).map((name) => words.key(name, key));
  const models = simulations.map(nameOf);
  return {
    title: [`${long_name || short_name}${units ? ` (${words.units(units)})` : ""}`, ...keys, show, where, models.length === 1 && models[0]],
    file: [short_name, ...keys, show, ...models.slice(0, 3), place.name.replace(/\.\w*json$/, "")],
  };
}

function present(answer, job) {
  clear();
  $("notice").hidden = !answer.partial;
  if (answer.partial) notify("partial", "Partial answer, in the plot and its downloads:", missingLines(answer.missing, job.query));
  if (!answer.series.length) return;
  const { curves, left, cell } = curvesOf(answer, job.place.isPoints, MOST_CURVES);
  const { title, file } = describe(answer, job, cell);
  shown = { ...job, fields: answer.fields, snapshot: answer.snapshot, name: file.filter(Boolean).join("_").replace(/[^\p{L}\p{N}._-]+/gu, "-").slice(0, 180) };
  $("title").textContent = (answer.partial ? "Partial: " : "") + title.filter(Boolean).join(", ");
  $("notes").textContent = [
    left && `${words.count(left)} more curves are not drawn: choose a level or a member, or download them.`,
    curves.some(({ means }) => means) && "Bold: the running mean over a year.",
    curves.some(({ points }) => points.some(({ whole }) => !whole)) && "Rings: periods that lack steps.",
    curves.every(({ points }) => points.every(({ value }) => value === null)) && "The fields have no values here.",
    !job.simulations[0].dated && "A climatology has no year: the one shown means nothing.",
  ].filter(Boolean).join(" ");
  const saving = Math.round(answer.whole / answer.moved);
  $("fields").textContent = words.count(answer.fields);
  $("seconds").textContent = words.duration(answer.ms);
  $("moved").textContent = words.bytes(answer.moved);
  $("whole").replaceChildren(words.bytes(answer.whole), saving > 1 ? element("small", {}, `${words.count(saving)}× more`) : "");
  $("facts").hidden = false;
  chart.show(curves);
}

$("downloads").addEventListener("click", async ({ target }) => {
  if (!target.dataset.format) return;
  const { query, fields, snapshot, name } = shown;
  target.disabled = true;
  try {
    const request = snapshot ? { ...query.request, as_of: snapshot } : query.request;
    const response = await api.extract({ ...query, request }, target.dataset.format);
    if (Number(response.headers.get("X-Fields")) !== fields) {
      await ask(true);
      throw new Error("the data changed after it was plotted. The plot is now fresh, so download again");
    }
    const [, ending] = response.headers.get("Content-Disposition").match(/filename="cubelake(.*)"/);
    const href = URL.createObjectURL(await response.blob());
    element("a", { href, download: name + ending }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  } catch (error) {
    explain(error, query);
  }
  target.disabled = false;
});

$("snippets").addEventListener("click", async ({ target }) => {
  if (!target.dataset.kind) return;
  const text = snippet(target.dataset.kind, shown.query, shown.place.fileName);
  const copied = await navigator.clipboard?.writeText(text).then(() => true, () => false);
  const lack = target.dataset.kind === "link" && !isLinkable(shown.place) ? ". It lacks the place, which is too large for a link" : "";
  $("code-title").textContent = `${target.textContent}${copied ? ", copied to the clipboard" : ""}${lack}`;
  $("code-text").textContent = text;
  $("code").showModal();
});
