// The choices of "Show", as words of `reduce`. The listing says which of them a variable allows.

import { DAY } from "./words.js";

const STATISTICS = {
  "daily means": "daily-mean",
  "monthly means": "monthly-mean",
  "seasonal means": "seasonal-mean",
  "yearly means": "yearly-mean",
  "daily totals": "daily-total",
  "monthly totals": "monthly-total",
  "seasonal totals": "seasonal-total",
  "yearly totals": "yearly-total",
  "daily maxima": "daily-max",
  "yearly maxima": "yearly-max",
  "daily minima": "daily-min",
  "yearly minima": "yearly-min",
  "yearly 90th percentiles": "yearly-p90",
  "monthly means of daily maxima": "daily-max/monthly-mean",
  "monthly means of daily minima": "daily-min/monthly-mean",
};
const PERIODS = { daily: "day", monthly: "month", seasonal: "season", yearly: "year" };

/** The end of the period that holds the time. Seasons begin in December. */
function endOf(period, time, { monthOf, start }) {
  if (period === "day") return (Math.floor(time / DAY) + 1) * DAY;
  const [length, first] = { month: [1, 0], season: [3, -1], year: [12, 0] }[period];
  return start(first + length * (Math.floor((monthOf(time) - first) / length) + 1));
}

/** Those that the lake answers for every parameter, and of which `span`, if given, holds a whole period. */
export function offered(parameters, span) {
  return Object.keys(STATISTICS).filter((name) => {
    const periods = STATISTICS[name].split("/").map((word) => PERIODS[word.split("-")[0]]);
    const isAllowed = (each) => STATISTICS[name] in each.statistics && periods.every((period) => each.periods.includes(period));
    return parameters.every(isAllowed) && (!span || endOf(periods.at(-1), endOf(periods.at(-1), span.start - 1, span.calendar), span.calendar) <= span.end);
  });
}

/** The request's `reduce`, if it needs one. An area is averaged first, with each cell's share inside it. */
export function reduction(name, { isPoints, isArea, by }) {
  const overTime = STATISTICS[name]?.split("/") ?? [];
  if (isArea) return [{ area: "mean", ...(by ? { by } : { weights: "fraction" }) }, ...overTime];
  return [...(isPoints ? [] : ["area-mean"]), ...overTime].join("/");
}
