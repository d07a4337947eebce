// An answer's series as curves to draw.

import { DAY } from "./simulations.js";
import * as words from "./words.js";

const COLOURS = ["#0b84ad", "#e0621a", "#2b9a66", "#9055d6", "#c2398a", "#a38400", "#5b6fe0", "#6b7c88"];
const MOST_CURVES = 64;
const YEAR = 365.25 * DAY;

/** `gap` is the longest step in time that is still drawn as a line. */
function withGap(times) {
  const steps = times.slice(1).map((time, n) => time - times[n]).sort((a, b) => a - b);
  return 1.5 * (steps[Math.floor(steps.length * 0.9)] ?? DAY);
}

/** Centred, and only where the whole year around a time has values. */
function runningMean({ times, values, gap }) {
  const means = values.map(() => null);
  for (let n = 0, low = 0, high = 0, sum = 0, start = 0; n < times.length; n++) {
    for (; high < times.length && times[high] < times[n] + YEAR / 2; high++) {
      sum += values[high] ?? 0;
      if (values[high] === null) start = high + 1;
      else if (times[high] - times[high - 1] > gap) start = high;
    }
    for (; times[low] < times[n] - YEAR / 2; low++) sum -= values[low] ?? 0;
    if (start <= low && times[high - 1] - times[low] >= YEAR - 1.5 * gap) means[n] = sum / (high - low);
  }
  return means;
}

function* rowsByRun(series) {
  const runs = series.reference_times ?? [];
  const isOneStepEach = new Set(runs).size === runs.length;
  for (let start = 0, stop = 1; stop <= series.times.length; stop++) {
    if (stop === series.times.length || (!isOneStepEach && runs[stop] !== runs[start])) {
      yield [start, stop, !isOneStepEach && runs[0] !== runs.at(-1) && words.instant(Date.parse(runs[start]))];
      start = stop;
    }
  }
}

export function curvesOf({ series, stations }) {
  const varies = (name) => new Set(series.map(({ key }) => key[name])).size > 1;
  const telling = Object.keys(Object.assign({}, ...series.map(({ key }) => key))).filter(varies);
  const curves = [];
  let total = 0;
  for (const each of series) {
    const cells = each.values[0]?.length ?? 0;
    for (const [start, stop, run] of rowsByRun(each)) {
      total += cells;
      const times = each.times.slice(start, stop).map(Date.parse);
      for (let cell = 0; cell < cells && curves.length < MOST_CURVES; cell++) {
        const where = cells > 1 && (stations?.[cell] || words.place(each.latitude[cell], each.longitude[cell]));
        const label = [...telling.map((name) => each.key[name] && words.key(name, each.key[name])), run, where];
        const curve = {
          label: label.filter(Boolean).join(" · ") || each.key.model || each.short_name,
          colour: COLOURS[curves.length % COLOURS.length],
          times,
          values: each.values.slice(start, stop).map((row) => row[cell]),
          gap: withGap(times),
        };
        const isLong = times.at(-1) - times[0] > 4 * YEAR && curve.gap < 50 * DAY;
        curves.push(isLong ? { ...curve, means: runningMean(curve) } : curve);
      }
    }
  }
  return { curves, total };
}
