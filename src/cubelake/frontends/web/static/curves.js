// An answer's series as curves to draw. A point is { x, value, start, end, whole, followsGap }, in ms of its curve's calendar.

import * as calendars from "./calendars.js";
import * as words from "./words.js";

const YEAR = 365.25 * words.DAY;
// These may change along one curve, and are named only where they split it.
const ALONG_TIME = ["fcmonth", "hdate", "climdate", "timespan", "startoffset", "endoffset", "timeoffset"];

const distinct = (items, pick) => new Set(items.map(pick)).size;

/** A period is drawn at its middle, and one that runs since the start at its end. */
function pointsOf(series, cell, areRuns) {
  const calendar = calendars.named(series.key.calendar);
  return series.times.map((time, row) => {
    const [start, end] = series.periods?.[row].map((text) => calendar.parse(text)) ?? [];
    const isRunning = series.key.timespan === "fs" && !series.whole;
    const x = start === undefined || isRunning ? calendar.parse(time) : (start + end) / 2;
    const whole = series.whole?.[row] ?? true;
    return { x, start, end, whole, isStatistic: Boolean(series.whole) && start < end, value: series.values[row][cell], key: series.key, run: series.reference_times?.[row] ?? (areRuns && time) };
  });
}

/** One curve has one value at a time, and periods of one length. Returns [label, points] pairs. */
function split(points, areRuns) {
  const lengths = points.map(({ start, end }) => end - start || 0);
  const isEven = lengths.every((length) => Math.abs(length - lengths[0]) <= lengths[0] / 8);
  const overlaps = distinct(points, ({ x }) => x) < points.length;
  const byKey = (name) => ({ key }) => (key[name] ? words.key(name, key) : name === "timespan" ? "instant" : "");
  const calendar = calendars.named(points[0]?.key.calendar);
  const byRun = ({ run }) => (run ? `run of ${words.instant(calendar.parse(run), calendar)}` : "");
  const ways = [...(areRuns ? [byRun] : []), ...(isEven ? [] : [byKey("timespan")]), ...(overlaps ? [byRun, ...ALONG_TIME.map(byKey)] : [])];
  const way = ways.find((pick) => distinct(points, pick) > 1);
  if (!way) return [[[], points.sort((a, b) => a.x - b.x)]];
  return [...Map.groupBy(points, way)].flatMap(([label, own]) => split(own).map(([more, some]) => [[label, ...more], some]));
}

/**
 * Marks each point before which steps are missing. Steps may thin out, as a forecast's do, so a spacing is usual if one side has it `repeats` times.
 * Where steps are known to be missing, it is not usual between narrower ones, however often it repeats.
 */
function markGaps(points, isPartial) {
  const [leaps, repeats] = [points.slice(1).map((point, n) => point.x - points[n].x), isPartial ? 3 : 1];
  const leastSoFar = (all, least = Infinity) => all.map((leap) => (least = Math.min(least, leap || Infinity)));
  const [earlier, later] = [leastSoFar(leaps), leastSoFar(leaps.toReversed()).reverse()];
  leaps.forEach((leap, n) => {
    const sides = [leaps.slice(Math.max(0, n - repeats), n), leaps.slice(n + 1, n + 1 + repeats)];
    const full = sides.filter((side) => side.length === repeats);
    const near = full.length ? Math.max(...full.map((side) => Math.min(...side))) : Math.min(...sides.flat());
    const usual = isPartial ? Math.min(near, Math.max(earlier[n], later[n])) : near;
    const [before, point] = [points[n], points[n + 1]];
    point.followsGap = point.isStatistic ? point.start > before.end : usual > 0 && leap > 1.5 * usual;
  });
}

/** Over exactly one year around each point, with each value weighed by the time that it stands for. */
function runningMean(points, calendar) {
  const year = calendar.start(48) / 4;
  const edges = points.map(({ x, start }, n) => start ?? (n ? (x + points[n - 1].x) / 2 : x));
  edges.push(points.at(-1).end ?? points.at(-1).x);
  const [sums, holes] = [[0], [0]];
  points.forEach(({ value, whole }, n) => {
    sums.push(sums[n] + value * (edges[n + 1] - edges[n]));
    holes.push(holes[n] + (value === null || !whole || Boolean(points[n].followsGap || points[n + 1]?.followsGap)));
  });
  let [low, high] = [0, 0];
  const sumUntil = (time, n) => sums[n] + points[n].value * (time - edges[n]);
  return points.map(({ x }) => {
    const [from, to] = [x - year / 2, x + year / 2];
    if (from < edges[0] || to > edges.at(-1)) return null;
    while (edges[low + 1] < from) low++;
    while (edges[high + 1] < to) high++;
    return holes[high + 1] > holes[low] ? null : (sumUntil(to, high) - sumUntil(from, low)) / year;
  });
}

function hasSeasons(points) {
  const span = points.at(-1).x - points[0].x;
  return span > 4 * YEAR && span / points.length < 40 * words.DAY && distinct(points, ({ start, x }) => start ?? x) === points.length;
}

/** At most `most` curves. With `areRuns`, each run of a forecast is a curve of its own. */
export function curvesOf({ series, stations, partial }, isPoints, most, areRuns) {
  const names = [...new Set(series.flatMap(({ key }) => Object.keys(key)))].filter((name) => !ALONG_TIME.includes(name));
  const telling = names.filter((name) => distinct(series, ({ key }) => key[name]) > 1);
  const named = telling.filter((name) => name !== "gridspec" || telling.length === 1 && !isPoints);
  const cellOf = (each, cell) => words.place(each.latitude[cell], each.longitude[cell]);
  const isOneCell = isPoints && series.every((each) => each.latitude.length === 1) && distinct(series, (each) => cellOf(each, 0)) === 1;
  const hasMixedUnits = distinct(series, ({ units }) => units) > 1;
  const curves = [];
  let left = 0;
  for (const alike of Map.groupBy(series, ({ key }) => telling.map((name) => key[name]).join()).values()) {
    const [first] = alike;
    const calendar = calendars.named(first.key.calendar);
    for (let cell = 0; cell < first.values[0].length; cell++) {
      const where = isPoints ? !isOneCell && (stations?.[cell] || cellOf(first, cell)) : first.regions?.[cell];
      const keys = named.map((name) => first.key[name] && words.key(name, first.key));
      for (const [more, points] of curves.length < most ? split(alike.flatMap((each) => pointsOf(each, cell, areRuns)), areRuns) : [[]]) {
        const label = [...keys, ...more ?? [], where, hasMixedUnits && words.units(first.units)].filter(Boolean).join(" · ") || first.key.model || first.short_name;
        if (points) markGaps(points, partial);
        if (curves.length < most) curves.push({ label, points, calendar, means: hasSeasons(points) && runningMean(points, calendar) });
        else left++;
      }
    }
  }
  return { curves, left, cell: isOneCell && cellOf(series[0], 0) };
}
