// One simulation in the list: what it is, which sites hold which times, and until when.

import { calendarOf, timeOf } from "./calendars.js";
import { element, swatch } from "./dom.js";
import { colour } from "./sites.js";
import * as words from "./words.js";

const IN_TITLE = ["model", "experiment"];
const OF_A_MEMBER = ["realization", "generation", "expver"];
const listed = new Map(); // by name: every simulation that has had a card

export const title = ({ keys, name }) => IN_TITLE.map((key) => keys[key]).filter(Boolean).join(" · ") || name;

/** With the keys that tell it from others of its title. */
export function fullTitle(simulation) {
  const namesakes = [...listed.values()].filter((each) => title(each) === title(simulation));
  const telling = OF_A_MEMBER.filter((key) => key in simulation.keys && namesakes.some(({ keys }) => keys[key] !== simulation.keys[key]));
  return [title(simulation), ...telling.map((key) => words.key(key, simulation.keys))].join(" · ");
}

/** A seasonal mean is valid at its month's end, but is shown as that month. */
function times({ first, last }, byMonth) {
  const calendar = calendarOf(first);
  const ends = byMonth ? [calendar.monthStart(timeOf(first), -1), timeOf(last) - words.DAY] : [timeOf(first), timeOf(last)];
  return [...new Set(ends)].map((time) => words.instant(time, calendar)).join(" to ");
}

/** The mean time between a site's steps, leaving out its gaps. It is 0 for one step. */
const spacingOf = ({ first, last, steps, gaps }) => gaps.reduce((span, [from, to]) => span - (to - from), last - first) / Math.max(1, steps - 1 - gaps.length);

/** A site's bar reaches the next site's, if that has the very next step. */
function endOfBar(held, sites) {
  const goesOn = (next) => next.first > held.last && next.first - held.last <= 1.5 * Math.max(spacingOf(held), spacingOf(next));
  return sites.find(goesOn)?.first ?? held.last;
}

const expiries = ({ first_expiry, last_expiry }) => [...new Set([first_expiry, last_expiry].map((seconds) => words.day(seconds * 1000)))].join(" to ");

/** A bar from the first time to the last, which is broken where a site has no steps. Sites with the same times get a lane each. */
function timeline({ first, last, sites }) {
  const share = (seconds) => `${(100 * seconds) / (last - first || 1)}%`;
  const segments = (held) => {
    const beside = sites.filter((other) => other.first <= held.last && held.first <= other.last);
    const lane = beside.length > 1 && { top: `${(100 * sites.indexOf(held)) / sites.length}%`, height: `${100 / sites.length}%` };
    const ends = [held.first, ...held.gaps.flat(), endOfBar(held, sites)];
    return ends.flatMap((start, n) => (n % 2 ? [] : element("span", {
      className: held.reachable ? "" : "down",
      style: { left: `min(${share(start - first)}, 100% - 4px)`, width: share(ends[n + 1] - start), background: colour(held.site), ...lane },
    })));
  };
  return element("span", { className: "timeline" }, ...sites.flatMap(segments));
}

function holding(held, { dated, by_month }) {
  const gaps = held.gaps.length > 0 && `, ${held.gaps.length === 1 ? "a gap" : `${held.gaps.length} gaps`}`;
  return [
    element("span", { className: held.reachable ? "" : "down" }, swatch(colour(held.site)), held.site, !held.reachable && " (down)",
      !!held.in_maintenance && " (in maintenance)"),
    element("span", {}, dated ? times(held, by_month) : "a climatology", held.steps > 1 && `, ${words.count(held.steps)}\u00a0steps`, gaps,
      ` · ${words.fields(held.fields)}`, held.first_expiry > 0 && `, kept until ${expiries(held)}`),
  ];
}

export function card(simulation, { checked, isGrowing, onchange }) {
  const { name, keys, params, bytes } = simulation;
  listed.set(name, simulation);
  const others = Object.keys(keys).filter((key) => !IN_TITLE.includes(key));
  return element("li", {}, element("label", { title: name },
    element("span", { className: "name" }, element("input", { type: "checkbox", name, checked, onchange }),
      title(simulation), isGrowing && element("small", { className: "growing" }, "growing")),
    element("small", {}, [...others.map((key) => words.key(key, keys)), simulation.calendar].filter(Boolean).join(" · ")),
    timeline(simulation),
    element("span", { className: "holding" }, ...simulation.sites.flatMap((held) => holding(held, simulation))),
    element("small", {}, params.slice(0, 8).join(", "), params.length > 8 && ` and ${params.length - 8} more`),
    element("small", {}, `${words.bytes(bytes)}${simulation.sites.length > 1 ? " at all sites" : ""}`),
  ));
}
