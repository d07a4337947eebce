// The choices of "Show". Each is a list of stages of `reduce`, so a new one is a new row.

const over = (period, time) => [{ time, period }];

export const STATISTICS = {
  "each step": [],
  "daily means": over("day", "mean"),
  "monthly means": over("month", "mean"),
  "seasonal means": over("season", "mean"),
  "yearly means": over("year", "mean"),
  "daily totals": over("day", "total"),
  "monthly totals": over("month", "total"),
  "yearly totals": over("year", "total"),
  "daily maxima": over("day", "max"),
  "yearly maxima": over("year", "max"),
  "daily minima": over("day", "min"),
  "yearly minima": over("year", "min"),
  "yearly 90th percentiles": over("year", "p90"),
  "monthly means of daily maxima": [...over("day", "max"), ...over("month", "mean")],
  "monthly means of daily minima": [...over("day", "min"), ...over("month", "mean")],
};

/** The request's `reduce`, if it needs one. An area is averaged first. */
export function reduction(name, isArea) {
  const [first, ...later] = Object.hasOwn(STATISTICS, name) ? STATISTICS[name] : [];
  const stages = [isArea ? { area: "mean", ...first } : first, ...later];
  return later.length ? stages : stages[0];
}
