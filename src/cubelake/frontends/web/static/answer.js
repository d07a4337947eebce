// Asks for a series, and shows it or the lake's reason for refusing.
// A job is { query, simulations, lacking, place, show, unfit, isJoined, beyond }: the request, and what the form said beside it.

import * as api from "./api.js";
import { fullTitle } from "./cards.js";
import { $ } from "./dom.js";
import { aboutAnswer, mayHoldMore, missingLines } from "./notice.js";
import * as plot from "./plot.js";
import { state } from "./state.js";

const RETRY_AFTER = 4000;
const STEPS_BEYOND = [2, 32, 512, 8192, 131_072];
const PASSING = ["unavailable", "overloaded", "internal", "unreachable", "maintenance", "lost"]; // errors and reasons that may end by themselves

let last = {}; // the latest job, what was chosen and stored then, and when to try again
let asking = null;
let checking = null; // stands for the answer whose ends are being looked at

/** Asks if the choices have changed, or else the data, or if what went wrong may have passed. */
export function follow(job, silent) {
  const choice = JSON.stringify(state);
  const data = JSON.stringify([job.query, job.simulations.map(({ version, fields, gone }) => [version, fields, gone]), silent]);
  const isNew = choice !== last.choice;
  if (!isNew && (asking || (data === last.data && !(Date.now() > last.retryAt)))) return;
  last = { choice, data, job };
  ask(isNew);
}

/** These are marked and not refused: periods that the dates cut, gaps between dates that nobody typed, and a silent site that is not known to hold any of it. */
const isOnlyMarked = (entry) => entry.reason === "incomplete" || (entry.reason === "absent" && !state.from && !state.to) || mayHoldMore(entry);

const mayPass = (outcome) => outcome instanceof Error && PASSING.includes(outcome.code ?? "unavailable");

async function ask(isNew) {
  asking?.abort();
  checking = null;
  const [own, began] = [(asking = new AbortController()), Date.now()];
  const timer = setInterval(() => {
    $("progress").hidden = false;
    $("waited").textContent = `Waiting for the lake: ${Math.round((Date.now() - began) / 1000)} s`;
  }, 700);
  own.signal.addEventListener("abort", () => clearInterval(timer));
  if (isNew) setBusy(true);
  let { job } = last;
  const attempt = () => api.series(job.query, own.signal).catch((error) => error);
  let outcome = await attempt();
  if (outcome.code === "incomplete" && outcome.missing.every(isOnlyMarked)) {
    job = { ...job, query: { ...job.query, partial: true } };
    outcome = await attempt();
  }
  if (own.signal.aborted) return;
  stopAsking();
  const notice = conclude(outcome, job);
  if (mayPass(outcome) || outcome.missing?.some(({ reason }) => PASSING.includes(reason))) last.retryAt = Date.now() + RETRY_AFTER;
  if (isNew) $("outcome").scrollIntoView({ block: "nearest" });
  if (outcome.series?.length) tellOfWithdrawnEnds(last.job, notice, (checking = Symbol()));
}

/** The dates that nobody typed end where the stored fields do, which may be because the rest was withdrawn. */
async function tellOfWithdrawnEnds(job, notice, own) {
  const { reduce, feature, ...request } = job.query.request;
  const count = (entries) => entries.reduce((sum, entry) => sum + entry.count, 0);
  const failures = [];
  async function withdrawnWithin(reach) {
    let found = [];
    try {
      for (const valid of new Set(STEPS_BEYOND.map(reach))) {
        const withdrawn = (await api.cost({ ...request, valid })).missing.filter(({ reason }) => reason === "withdrawn");
        if (found.length ? count(withdrawn) <= count(found) : !withdrawn.length) break;
        found = withdrawn;
      }
    } catch (error) {
      failures.push(error);
    }
    return found;
  }
  const notes = missingLines((await Promise.all(job.beyond.map(withdrawnWithin))).flat(), job.query);
  if (own !== checking || !(notes.length || failures.length)) return;
  if (failures.some(mayPass)) last.retryAt = Date.now() + RETRY_AFTER;
  const doubts = failures.slice(0, 1).map(({ message }) => `The lake could not say what else is withdrawn before or after these dates: ${message}`);
  const lead = notes.length ? "These dates are whole. Steps next to them were withdrawn:" : "These dates are whole.";
  const further = notes.filter((line) => !notice?.lines.includes(line)).map((line) => `next to these dates, ${line}`);
  aboutAnswer(notice ? { ...notice, lines: [...further, ...doubts, ...notice.lines] } : { kind: "note", lead, lines: [...notes, ...doubts] });
}

function fillingNote({ unheard, filled_in }) {
  if (!filled_in?.length) return null;
  return { kind: "note", lead: `Not heard: ${unheard.join(", ")}.`, lines: [`Keys filled in from the other sites: ${filled_in.join(", ")}`] };
}

/** Returns what is said of a plotted answer, if anything. */
function conclude(outcome, job) {
  const lines = missingLines(outcome.missing, job.query);
  plot.clear();
  if (outcome.series?.length) {
    lines.push(...job.lacking.map((each) => `${fullTitle(each)} does not have this variable at these times`));
    const notice = lines.length ? { kind: "partial", lead: "Partial answer, in the plot and its downloads:", lines } : fillingNote(outcome);
    aboutAnswer(notice);
    plot.show(outcome, job);
    return notice;
  }
  const gone = job.simulations.find((each) => each.gone);
  const why = !lines.length ? `Refused: ${outcome.message}` : outcome.series ? "None of this can be had:" : "Refused, because the answer would be incomplete:";
  const buttons = lines.length && !job.query.partial ? { "Show the rest, marked as partial": () => $("partial").click() } : {};
  aboutAnswer({ lead: gone ? `${gone.name} is no longer in the lake. ${why}` : why, lines, buttons: { ...buttons, Retry: () => ask(true) } });
}

function stopAsking() {
  asking?.abort();
  asking = checking = null;
  $("progress").hidden = true;
  setBusy(false);
}

function setBusy(isBusy) {
  $("answer").setAttribute("aria-busy", isBusy);
  $("actions").disabled = isBusy; // The dimmed plot is not what the form says.
}

/** The form spells no request yet, so what is plotted is out of date. */
export function wait() {
  stopAsking();
  setBusy(true);
  last = {};
}

/** The form spells no request, for this reason or because no place is chosen. */
export function giveUp(lead) {
  stopAsking();
  plot.clear({ inviting: !lead });
  last = {};
  aboutAnswer(lead ? { lead } : null);
}
