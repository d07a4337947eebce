// From and To. An end that nobody typed is the first or last time that is stored.

import { calendarOf, GREGORIAN, isoOf, timeOf } from "./calendars.js";
import { $ } from "./dom.js";
import { choose, state } from "./state.js";
import * as words from "./words.js";

const TYPING_PAUSE = 500;
const MINUTE = 60_000;
const NO_DATE = "its day does not exist, or it is not complete";
const LABELS = { from: "From", to: "To" };

const isDate = (text) => /^(?!0000)\d{4}-(0[1-9]|1[0-2])-(0[1-9]|[12]\d|3[01])$/.test(text);
const lacks = (calendar, day) => calendar.day(day) === calendar.day(day, 1);

/** A date that begins with its year is spelled as YYYY-MM-DD. Other text stays as it is. */
function tidied(text) {
  const [, year, ...rest] = /^(\d{4})[-/.](\d\d?)[-/.](\d\d?)$/.exec(text) ?? /^(\d{4})(\d\d)(\d\d)$/.exec(text) ?? [];
  return year ? [year, ...rest.map((part) => part.padStart(2, "0"))].join("-") : text;
}

/** The first and last stored time, in the calendar that the parameters share, or else as Gregorian dates. */
function storedTimes(parameters) {
  const calendars = new Set(parameters.map(({ first }) => calendarOf(first)));
  const [calendar] = calendars.size === 1 ? calendars : [GREGORIAN];
  const time = (seconds) => {
    if (calendarOf(seconds) === calendar) return timeOf(seconds);
    const [start, next] = [0, 1].map((later) => calendar.day(isoOf(seconds), later));
    return start < next ? calendar.parse(isoOf(seconds)) : start;
  };
  return { calendar, calendars: [...calendars], first: Math.min(...parameters.map(({ first }) => time(first))), last: Math.max(...parameters.map(({ last }) => time(last))) };
}

/** What is typed and is no date stays in its box. */
function display(id, day, time) {
  const text = state[id] && !isDate(state[id]) ? state[id] : day;
  if (document.activeElement !== $(id) && text !== NO_DATE && $(id).value !== text) $(id).value = text;
  $(`${id}-time`).textContent = time;
}

/** A typed day is all of it. Fields that are dated by their period's end count in the day that they cover. */
function endsOfDays({ calendar, first, last }, byEnd) {
  const from = isDate(state.from) && state.from !== words.day(first, calendar) ? calendar.day(state.from) + byEnd * MINUTE : first;
  const isTyped = isDate(state.to) && state.to !== words.day(last, calendar);
  const to = isTyped ? calendar.day(state.to, 1) - !byEnd * MINUTE : last;
  display("from", words.day(from, calendar), calendar.iso(from).slice(11, 16));
  display("to", words.day(to - (isTyped && byEnd), calendar), `${isTyped && byEnd ? "24:00" : calendar.iso(to).slice(11, 16)} UTC`);
  return { from, to };
}

/** The end of a day, in words that mean it in each calendar, if there are any. A minute's offset from UTC reaches across midnight. */
function endOfDay(day, calendars, byEnd) {
  const [next, ...others] = new Set(calendars.map((each) => words.day(each.day(day, 1), each)));
  const lacking = calendars.filter((each) => lacks(each, day));
  if (!byEnd && !lacking.includes(GREGORIAN)) return `${day}T23:59:00Z`;
  if (!others.length) return `${next}T00:00${byEnd ? ":00Z" : "+00:01"}`;
  return lacking.length ? null : `${day}T23:59-00:01`;
}

/** The lake reads a date in each run's own calendar, but refuses one that a Gregorian run lacks. So several calendars share their ends as text. */
function sharedEnds(parameters, calendars, byEnd) {
  const stored = parameters.flatMap(({ first, last }) => [isoOf(first), isoOf(last)]).sort();
  const [first, last] = [stored[0], stored.at(-1)];
  const isRefused = (time) => calendars.includes(GREGORIAN) && lacks(GREGORIAN, time);
  const typed = (id, end) => isDate(state[id]) && !end.startsWith(state[id]) && state[id];
  const [from, to] = [typed("from", first), typed("to", last)];
  const opening = from ? `${from}T00:0${Number(byEnd)}:00Z` : first;
  display("from", opening.slice(0, 10), opening.slice(11, 16));
  display("to", to || last.slice(0, 10), `${to ? (byEnd ? "24:00" : "23:59") : last.slice(11, 16)} UTC`);
  const start = !isRefused(opening) ? opening : !from && "..";
  const end = to ? endOfDay(to, calendars, byEnd) : isRefused(last) ? ".." : last;
  const unshared = !start ? from : !end && to;
  return {
    valid: `${start}/to/${end}`,
    wholeDays: byEnd && from && !(to && isRefused(to)) && `${from}/to/${to || ".."}`,
    isBackwards: opening.slice(0, 10) > (to || last),
    problem: unshared && `Not every ticked simulation's calendar has ${unshared}. Choose another date.`,
  };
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
  const { calendar, calendars } = stored;
  const between = (from, to) => `${calendar.iso(from)}/to/${calendar.iso(to)}`;
  // A browser's own field refuses the days that the Gregorian calendar lacks.
  const type = calendars.some(({ name }) => ![GREGORIAN.name, "standard"].includes(name)) ? "text" : "date";
  for (const id of ["from", "to"]) if ($(id).type !== type) $(id).type = type;
  const isSeasonal = parameters.every(({ axes, keys }) => !axes.includes("step") && keys.every(({ fcmonth }) => fcmonth));
  const byEnd = parameters.every(({ dated_by_end }) => dated_by_end);
  const { from, to } = isSeasonal ? endsOfMonths(stored) : endsOfDays(stored, byEnd);
  const spacing = 1000 * Math.max(...parameters.map((each) => each.spacing));
  const reach = Math.max(spacing, words.DAY);
  const [earliest, latest] = [calendar.day("0001-01-01"), calendar.day("10000-1-1") - MINUTE];
  $("all-dates").hidden = !state.from && !state.to;
  const unread = Object.keys(LABELS).find((id) => state[id] && !isDate(state[id]));
  return {
    valid: between(from, to),
    span: { calendar, start: from - spacing + !byEnd, end: to + !byEnd * spacing },
    wholeDays: asWholeDays(from, to, calendar),
    holds: ({ first, last }) => timeOf(first) <= to && timeOf(last) >= from,
    beyond: [
      !state.from && from > earliest && ((steps) => between(Math.max(earliest, from - steps * reach), from - MINUTE)),
      !state.to && to < latest && ((steps) => between(to + MINUTE, Math.min(latest, to + steps * reach))),
    ].filter(Boolean),
    isBackwards: from > to,
    isStored: from >= stored.first && to <= stored.last,
    ...(calendars.length > 1 && !isSeasonal && sharedEnds(parameters, calendars, byEnd)),
    ...(unread && { problem: `${LABELS[unread]} is not a date: ${state[unread]}. Write its year, month and day, as in 2001-01-30.` }),
  };
}

$("all-dates").addEventListener("click", () => choose({ from: "", to: "" }));
for (const id of ["from", "to"]) {
  // While it is typed, a date is briefly impossible, or in the year 2. Neither is a choice.
  let timer;
  $(id).addEventListener("change", ({ target }) => {
    clearTimeout(timer);
    const value = tidied(target.value.trim());
    if (value) timer = setTimeout(() => choose({ [id]: value }), document.activeElement === target ? TYPING_PAUSE : 0);
  });
  const finish = ({ target }) => {
    // A browser's own field does not tell what it holds, unless that is a date.
    if (target.validity.badInput) choose({ [id]: NO_DATE });
    else if (target.value ? timer : true) choose({ [id]: tidied(target.value.trim()) });
    timer = clearTimeout(timer);
  };
  $(id).addEventListener("blur", finish);
  $(id).addEventListener("keydown", (event) => event.key === "Enter" && finish(event));
}
