// From and To. An end that nobody typed is the first or last time that is stored.

import { $ } from "./dom.js";
import { choose, state } from "./state.js";
import * as words from "./words.js";

const TYPING_PAUSE = 500;
const MINUTE = 60_000;

const monthStart = (time, later) => Date.UTC(new Date(time).getUTCFullYear(), new Date(time).getUTCMonth() + later);
const isoTime = (ms) => new Date(ms).toISOString().replace(".000", "");
const between = (from, to) => `${isoTime(from)}/to/${isoTime(to)}`;
const isDate = (text) => /^\d{4}-\d\d-\d\d$/.test(text) && Date.parse(text) < Infinity;

function display(id, day, time) {
  if (document.activeElement !== $(id) && $(id).value !== day) $(id).value = day;
  $(`${id}-time`).textContent = time;
}

/** A typed day is all of it. Fields that are dated by their period's end count in the day that they cover. */
function endsOfDays({ first, last }, byEnd) {
  const from = isDate(state.from) && state.from !== words.day(first) ? Date.parse(state.from) + byEnd * MINUTE : first;
  const isTyped = isDate(state.to) && state.to !== words.day(last);
  const to = isTyped ? Date.parse(state.to) + words.DAY - !byEnd * MINUTE : last;
  display("from", words.day(from), isoTime(from).slice(11, 16));
  display("to", isTyped ? state.to : words.day(to), `${isTyped && byEnd ? "24:00" : isoTime(to).slice(11, 16)} UTC`);
  return { from, to };
}

/** A seasonal mean is valid at its month's end, but is plotted and chosen as that month. */
function endsOfMonths({ first, last }) {
  const [from, to] = [isDate(state.from) ? state.from : words.day(monthStart(first, -1)), isDate(state.to) ? state.to : words.day(last - words.DAY)];
  display("from", from, "");
  display("to", to, "");
  return { from: monthStart(from, 1), to: monthStart(to, 1) };
}

/** A statistic of running totals needs the step before From, which the lake adds to whole days. */
function asWholeDays(from, to) {
  if (Date.parse(state.from) + MINUTE !== from) return null;
  return `${state.from}/to/${to % words.DAY ? ".." : words.day(to - words.DAY)}`;
}

/**
 * Shows the dates. Returns them as the key `valid`, and as the span of time that their fields stand for.
 * `beyond` has a function for each end that nobody typed, which gives what lies within so many steps past it.
 */
export function chooseDates(parameters) {
  const stored = { first: 1000 * Math.min(...parameters.map(({ first }) => first)), last: 1000 * Math.max(...parameters.map(({ last }) => last)) };
  const isSeasonal = parameters.every(({ axes, keys }) => !axes.includes("step") && keys.every(({ fcmonth }) => fcmonth));
  const byEnd = parameters.every(({ dated_by_end }) => dated_by_end);
  const { from, to } = isSeasonal ? endsOfMonths(stored) : endsOfDays(stored, byEnd);
  const spacing = 1000 * Math.max(...parameters.map((each) => each.spacing));
  const reach = Math.max(spacing, words.DAY);
  $("all-dates").hidden = !state.from && !state.to;
  return {
    valid: between(from, to),
    span: { start: from - spacing + !byEnd, end: to + !byEnd * spacing },
    wholeDays: asWholeDays(from, to),
    holds: ({ first, last }) => 1000 * first <= to && 1000 * last >= from,
    beyond: [!state.from && ((steps) => between(from - steps * reach, from - MINUTE)), !state.to && ((steps) => between(to + MINUTE, to + steps * reach))].filter(Boolean),
    isBackwards: from > to,
    isStored: from >= stored.first && to <= stored.last,
  };
}

$("all-dates").addEventListener("click", () => choose({ from: "", to: "" }));
for (const id of ["from", "to"]) {
  // While it is typed, a date is briefly impossible, or in the year 2. Neither is a choice.
  let timer;
  $(id).addEventListener("change", ({ target }) => {
    clearTimeout(timer);
    const { value } = target;
    if (isDate(value)) timer = setTimeout(() => choose({ [id]: value }), document.activeElement === target ? TYPING_PAUSE : 0);
  });
  $(id).addEventListener("blur", ({ target }) => {
    if (target.value ? timer : true) choose({ [id]: isDate(target.value) ? target.value : "" });
    timer = clearTimeout(timer);
  });
}
