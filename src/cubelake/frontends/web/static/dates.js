// From and To. An end that nobody typed is the first or last time that is stored.

import { calendarOf, GREGORIAN, isoOf, timeOf } from "./calendars.js";
import { $ } from "./dom.js";
import { choose, state } from "./state.js";
import * as words from "./words.js";

const TYPING_PAUSE = 500;
const MINUTE = 60_000;

const isDate = (text) => /^\d{4}-\d\d-\d\d$/.test(text) && Date.parse(text) < Infinity;

/** The first and last stored time, in the calendar that the parameters share, or else as Gregorian dates. */
function storedTimes(parameters) {
  const calendars = new Set(parameters.map(({ first }) => calendarOf(first)));
  const [calendar] = calendars.size === 1 ? calendars : [GREGORIAN];
  const time = (seconds) => {
    if (calendarOf(seconds) === calendar) return timeOf(seconds);
    const [start, next] = [0, 1].map((later) => calendar.day(isoOf(seconds), later));
    return start < next ? calendar.parse(isoOf(seconds)) : start;
  };
  return { calendar, first: Math.min(...parameters.map(({ first }) => time(first))), last: Math.max(...parameters.map(({ last }) => time(last))) };
}

function display(id, day, time) {
  if (document.activeElement !== $(id) && $(id).value !== day) $(id).value = day;
  $(`${id}-time`).textContent = time;
}

/** A typed day is all of it. Fields that are dated by their period's end count in the day that they cover. */
function endsOfDays({ calendar, first, last }, byEnd) {
  const from = isDate(state.from) && state.from !== words.day(first, calendar) ? calendar.day(state.from) + byEnd * MINUTE : first;
  const isTyped = isDate(state.to) && state.to !== words.day(last, calendar);
  const to = isTyped ? calendar.day(state.to, 1) - !byEnd * MINUTE : last;
  display("from", words.day(from, calendar), calendar.iso(from).slice(11, 16));
  display("to", isTyped ? state.to : words.day(to, calendar), `${isTyped && byEnd ? "24:00" : calendar.iso(to).slice(11, 16)} UTC`);
  return { from, to };
}

/** A seasonal mean is valid at its month's end, but is plotted and chosen as that month. */
function endsOfMonths({ calendar, first, last }) {
  const [from, to] = [isDate(state.from) ? state.from : words.day(calendar.monthStart(first, -1), calendar), isDate(state.to) ? state.to : words.day(last - words.DAY, calendar)];
  display("from", from, "");
  display("to", to, "");
  return { from: calendar.monthStart(calendar.day(from), 1), to: calendar.monthStart(calendar.day(to), 1) };
}

/** A statistic of running totals needs the step before From, which the lake adds to whole days. */
function asWholeDays(from, to, calendar) {
  if (calendar.day(state.from) + MINUTE !== from) return null;
  return `${state.from}/to/${to % words.DAY ? ".." : words.day(to - words.DAY, calendar)}`;
}

/**
 * Shows the dates. Returns them as the key `valid`, and as the span of time that their fields stand for.
 * `beyond` has a function for each end that nobody typed, which gives what lies within so many steps past it.
 */
export function chooseDates(parameters) {
  const stored = storedTimes(parameters);
  const { calendar } = stored;
  const between = (from, to) => `${calendar.iso(from)}/to/${calendar.iso(to)}`;
  // A browser's own field refuses the days that only these have.
  const type = ["360_day", "all_leap", "julian"].includes(calendar.name) ? "text" : "date";
  for (const id of ["from", "to"]) if ($(id).type !== type) $(id).type = type;
  const isSeasonal = parameters.every(({ axes, keys }) => !axes.includes("step") && keys.every(({ fcmonth }) => fcmonth));
  const byEnd = parameters.every(({ dated_by_end }) => dated_by_end);
  const { from, to } = isSeasonal ? endsOfMonths(stored) : endsOfDays(stored, byEnd);
  const spacing = 1000 * Math.max(...parameters.map((each) => each.spacing));
  const reach = Math.max(spacing, words.DAY);
  $("all-dates").hidden = !state.from && !state.to;
  return {
    valid: between(from, to),
    span: { calendar, start: from - spacing + !byEnd, end: to + !byEnd * spacing },
    wholeDays: asWholeDays(from, to, calendar),
    holds: ({ first, last }) => timeOf(first) <= to && timeOf(last) >= from,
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
