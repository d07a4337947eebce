// The plot, by uPlot, with a legend that reads out the values under the pointer or the keyboard.

import { GREGORIAN } from "./calendars.js";
import { $, element, onTheme, swatch, themed } from "./dom.js";
import { changes } from "./state.js";
import { uPlot } from "./vendor/libraries.js";
import * as words from "./words.js";

const COLOURS = ["#0b84ad", "#e0621a", "#2b9a66", "#9055d6", "#c2398a", "#a38400", "#5b6fe0", "#6b7c88"];
// From which spacing of ticks, in ms; their label; and what is added at a new year, month and day.
const TIME_LABELS = [
  [365 * words.DAY, "{YYYY}", null, null, null, null, null, null, 1],
  [28 * words.DAY, "{MMM}", "\n{YYYY}", null, null, null, null, null, 1],
  [words.DAY, "{D} {MMM}", "\n{YYYY}", null, null, null, null, null, 1],
  [1, "{HH}:{mm}", "\n{YYYY}-{MM}-{DD}", null, "\n{D} {MMM}", null, null, null, 1],
];
const TICK_PIXELS = 120;
const FIRST_FOR_UPLOT = GREGORIAN.day("0200-01-01"); // It takes the years up to 99, which a margin may reach, for 1900 to 1999.

let plot = null;
let shown = [];
let readAt; // the time that is read out, which outlasts a refresh of the plot
let isTouched = false; // After a tap a browser mimics a mouse, whose leaving would clear the values.

const colourOf = (n, count) => (count > COLOURS.length ? `hsl(${(330 * n) / count} 70% ${n % 2 ? 58 : 38}%)` : COLOURS[n]);
const pointAt = (u, time) => u.setCursor({ left: u.valToPos(time, "x"), top: 1 });
const size = () => ({ width: $("chart").clientWidth, height: $("chart").clientHeight });

/** A point with a gap on both sides has no line to show it. */
function dotsOf(u, series, isSparse) {
  const held = u.data[series].flatMap((value, at) => (value === undefined ? [] : [at]));
  const isGap = (n) => u.data[series][held[n]] == null;
  return isSparse ? null : held.filter((_, n) => !isGap(n) && isGap(n - 1) && isGap(n + 1));
}

/** A curve is its line, its running mean, and the periods that lack steps. */
function layersOf({ points, means, along }, stroke, curve) {
  const table = (pick) => {
    const rows = points.flatMap((point, n) => [...(point.followsGap ? [[along(point) - 1, null]] : []), [along(point), pick(point, n)]]);
    return [rows.map(([x]) => x), rows.map(([, y]) => y)];
  };
  const dots = { fill: stroke, size: 5, space: 6, filter: dotsOf };
  const rings = { show: true, size: 10, width: 2, fill: themed("card") };
  return [
    [table(({ value, whole }) => (whole ? value : null)), { width: means ? 0.6 : 1.6, alpha: means ? 0.45 : 1, points: dots }],
    means && [table((_, n) => means[n]), { width: 2.4, points: { show: false } }],
    points.some(({ whole }) => !whole) && [table(({ value, whole }) => (whole ? null : value)), { paths: () => null, points: rings }],
  ].filter(Boolean).map(([data, style]) => ({ data, style: { stroke, curve, ...style } }));
}

/** Curves may have periods of different lengths at one time. Each value is then given its own. */
function readOut(curves, x) {
  const points = curves.map(({ byX }) => byX.get(x));
  const timeOf = ({ x, start, end }, n) => (start === undefined ? words.instant(x, curves[n].calendar) : words.period(start, end, curves[n].calendar));
  const times = [...new Set(points.map((point, n) => point && timeOf(point, n)).filter(Boolean))];
  $("when").textContent = times.length === 1 ? times[0] : "";
  $("legend").querySelectorAll("output").forEach((output, n) => {
    const { value, whole } = points[n] ?? {};
    const notes = points[n] && [!whole && " (part)", times.length > 1 && ` (${timeOf(points[n], n)})`].filter(Boolean).join("");
    output.textContent = points[n] ? `: ${value === null ? "no value" : words.value(value)}${notes}` : "";
  });
}

/** Room for the longest of an axis's labels, and for its ticks. */
function widthOf(u, labels) {
  u.ctx.font = u.axes[1].font[0];
  return 22 + Math.max(...(labels ?? [""]).map((label) => u.ctx.measureText(label).width)) / devicePixelRatio;
}

/** uPlot's ticks are Gregorian. These are the hours, days or months of any calendar. */
function ticksIn(calendar) {
  const every = (step, first, last) => Array.from({ length: Math.floor(last / step) - Math.ceil(first / step) + 1 }, (_, n) => step * (Math.ceil(first / step) + n));
  const splits = (u, _, low, high) => {
    const least = (TICK_PIXELS * (high - low)) / u.width;
    const step = [1 / 24, 1 / 4, 1, 2, 5, 10].map((days) => days * words.DAY).find((each) => each >= least);
    const months = [1, 2, 3, 6, 12, 24, 60, 120, 240, 600, 1200, 6000].find((each) => 30 * words.DAY * each >= least) ?? 24_000;
    return step ? every(step, low, high) : every(months, calendar.monthOf(low) + 1, calendar.monthOf(high)).map(calendar.start);
  };
  const values = (_, ticks) => {
    const texts = ticks.map((tick) => words.instant(tick, calendar));
    const ending = ["-01-01", "-01"].find((each) => texts.every((text) => text.endsWith(each))) ?? "";
    return texts.map((text) => text.slice(0, text.length - ending.length));
  };
  return { splits, values };
}

/** Where a point lies on an axis of another calendar. Equal months, seasons and years share their middles. */
function placeOf({ x, start, end }, own, calendar) {
  return x < end ? (own.toward(calendar, start) + own.toward(calendar, end)) / 2 : own.toward(calendar, x);
}

/** uPlot would give a constant an axis from 0 to twice its value. */
function rangeOfValues(_, low, high) {
  const margin = low === high && low !== null ? Math.abs(low) / 100 || 1 : 0;
  return low === null ? [null, null] : uPlot.rangeNum(low - margin, high + margin, 0.1, true);
}

/** The axis has the first curve's calendar. Curves of others are fitted to it month by month. */
export function show(given) {
  shown = given;
  const calendar = given[0]?.calendar;
  const curves = given.map((curve) => ({ ...curve, along: (point) => placeOf(point, curve.calendar, calendar) }));
  plot?.destroy();
  plot = null;
  const colours = curves.map((_, n) => colourOf(n, curves.length));
  const layers = curves.flatMap((curve, n) => layersOf(curve, colours[n], n));
  const pick = (n) => () => plot.setSeries(n === null ? null : 1 + layers.findIndex(({ style }) => style.curve === n), { focus: true });
  $("when").textContent = "";
  $("legend").replaceChildren(...curves.map(({ label }, n) =>
    element("li", { onpointerenter: pick(n), onpointerleave: pick(null) }, swatch(colours[n]), label, element("output"))));
  if (!curves.length) return;
  const indexed = curves.map(({ points, along, calendar }) => ({ calendar, byX: new Map(points.map((point) => [along(point), point])) }));
  const lines = { stroke: themed("line"), width: 1 };
  const axis = { stroke: themed("soft"), font: "12px system-ui", grid: lines, ticks: lines };
  // Periods are shown whole, with no ticks finer than they are.
  const { start, end, x } = curves[0].points[0];
  const period = x < end ? end - start : 0;
  const margin = (span) => Math.max(period / 2, span / 80) || words.DAY / 2;
  const padded = (u) => [u.data[0][0], u.data[0].at(-1)].map((time, n, [low, high]) => time + (n ? 1 : -1) * margin(high - low));
  const space = (_, __, low, high, pixels) => Math.max(48, (0.85 * pixels * period) / (high - low));
  const hasOwnTicks = calendar !== GREGORIAN || curves.some(({ points, along }) => along(points[0]) < FIRST_FOR_UPLOT);
  const wasRead = readAt;
  plot = new uPlot({
    ...size(),
    ms: 1,
    pxAlign: false,
    padding: [8, hasOwnTicks ? TICK_PIXELS / 2 : 18, 0, 0],
    tzDate: (ms) => uPlot.tzDate(new Date(ms), "Etc/UTC"),
    legend: { show: false },
    focus: { alpha: 0.15 },
    cursor: { y: false, drag: { x: false }, bind: { mouseleave: (_, __, leave) => (event) => isTouched || leave(event) } },
    scales: { x: { range: padded }, y: { range: rangeOfValues } },
    axes: [
      { ...axis, values: TIME_LABELS, space, size: 50, ...(hasOwnTicks && ticksIn(calendar)) },
      { ...axis, size: widthOf, values: (_, ticks) => ticks.map((tick) => words.value(tick, 8)) },
    ],
    series: [{}, ...layers.map(({ style }) => style)],
    hooks: {
      setCursor: [(u) => readOut(indexed, (readAt = u.data[0][u.cursor.idx]))],
      ready: [(u) => u.data[0].includes(wasRead) && pointAt(u, wasRead)],
    },
  }, uPlot.join(layers.map(({ data }) => data)), $("chart"));
  // A finger reads values as a mouse does.
  const follow = ({ offsetX }) => plot.setCursor({ left: offsetX, top: 1 });
  for (const name of ["pointerdown", "pointermove"]) plot.over.addEventListener(name, (event) => (isTouched = event.pointerType === "touch") && follow(event));
}

$("chart").addEventListener("keydown", (event) => {
  const [times, at] = [plot?.data[0] ?? [], plot?.cursor.idx ?? -1];
  const to = { ArrowRight: at + 1, ArrowLeft: at - 1, Home: 0, End: times.length - 1 }[event.key];
  if (to === undefined || !plot) return;
  event.preventDefault();
  pointAt(plot, times[Math.max(0, Math.min(to, times.length - 1))]);
});
new ResizeObserver(() => plot?.setSize(size())).observe($("chart"));
changes.addEventListener("change", () => (readAt = undefined));
onTheme(() => show(shown));
