// Curves over time, on a canvas.

import { $, element, freshContext, keepDrawn, swatch, themed } from "./dom.js";
import { DAY } from "./simulations.js";
import * as words from "./words.js";

const MARGIN = { left: 58, right: 10, top: 8, bottom: 22 };
const HOUR = DAY / 24;
const MOST_IN_TOOLTIP = 8;

function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].find((times) => times * power >= least) * power;
}

function multiples(low, high, step) {
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.max(0, Math.floor(high / step) - first + 1) }, (_, n) => (first + n) * step);
}

function timeTicks(first, last, most) {
  const least = (last - first) / most;
  const fixed = [1, 3, 6, 12, 24, 48, 168, 336].map((hours) => hours * HOUR).find((step) => step >= least);
  if (fixed) return multiples(first, last, fixed).map((ms) => [ms, words.instant(ms)]);
  const months = [1, 2, 3, 6, 12].find((n) => n * 31 * DAY >= least) ?? 12 * roundStep(least / 365 / DAY);
  const monthOf = (ms) => new Date(ms).getUTCFullYear() * 12 + new Date(ms).getUTCMonth();
  return multiples(monthOf(first - 1) + 1, monthOf(last), months)
    .map((month) => new Date(0).setUTCFullYear(0, month, 1))
    .map((ms) => [ms, words.day(ms).slice(0, months < 12 ? 7 : 4)]);
}

function extent(lists, margin, least) {
  let [low, high] = [Infinity, -Infinity];
  for (const list of lists) {
    for (const number of list) if (number !== null) [low, high] = [Math.min(low, number), Math.max(high, number)];
  }
  if (low > high) return [0, 1];
  const room = high > low ? (high - low) * margin : least(low);
  return [low - room, high + room];
}

function nearest(times, ms) {
  let [low, high] = [0, times.length - 1];
  while (high - low > 1) {
    const middle = (low + high) >> 1;
    if (times[middle] < ms) low = middle;
    else high = middle;
  }
  return ms - times[low] < times[high] - ms ? low : high;
}

export class Chart {
  #curves = [];
  #partial = false;
  #times = [0, 1];

  constructor() {
    keepDrawn($("chart"), () => this.#draw());
    $("chart").addEventListener("pointermove", (event) => this.#point(event.offsetX));
    $("chart").addEventListener("pointerleave", () => ($("tooltip").hidden = true));
  }

  /** `span` is a time that the axis covers even where no curve does. */
  show(curves, { partial = false, span = [] } = {}) {
    this.#curves = curves;
    this.#partial = partial;
    this.#times = extent([span, ...curves.map(({ times }) => times)], 0.004, () => DAY);
    $("tooltip").hidden = true;
    this.#draw();
  }

  #draw() {
    const { context, width, height } = freshContext($("chart"));
    if (!this.#curves.length || !width) return;
    const [first, last] = this.#times;
    const [low, high] = extent(this.#curves.map(({ values }) => values), 0.04, (v) => Math.abs(v) / 100 || 1);
    const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
    const x = (ms) => MARGIN.left + ((ms - first) / (last - first)) * (right - MARGIN.left);
    const y = (value) => bottom - ((value - low) / (high - low)) * (bottom - MARGIN.top);
    const family = getComputedStyle(document.body).fontFamily;
    const text = (string, ...at) => Object.assign(context, { fillStyle: themed("soft") }).fillText(string, ...at);
    const rule = (...box) => Object.assign(context, { fillStyle: themed("line") }).fillRect(...box.map(Math.round));

    Object.assign(context, { font: `11px ${family}`, textAlign: "right", textBaseline: "middle" });
    for (const value of multiples(low, high, roundStep((high - low) / Math.max(2, height / 34)))) {
      rule(MARGIN.left, y(value), right - MARGIN.left, 1);
      text(words.value(value, 7), MARGIN.left - 8, y(value));
    }
    context.textAlign = "center";
    for (const [ms, label] of timeTicks(first, last, Math.max(2, width / 130))) {
      rule(x(ms), MARGIN.top, 1, bottom - MARGIN.top + 4);
      if (x(ms) + context.measureText(label).width / 2 < width) text(label, x(ms), bottom + 14);
    }
    for (const curve of this.#curves) {
      Object.assign(context, { globalAlpha: curve.means ? 0.3 : 1, lineWidth: curve.means ? 0.8 : 1.6 });
      this.#trace(context, curve, curve.values, x, y);
    }
    Object.assign(context, { globalAlpha: 1, lineWidth: 2.2 });
    for (const curve of this.#curves) if (curve.means) this.#trace(context, curve, curve.means, x, y);
    if (this.#partial) { // on the canvas itself, so that a copied picture keeps the mark
      Object.assign(context, { font: `800 ${Math.min(64, height / 3)}px ${family}`, fillStyle: themed("warn"), globalAlpha: 0.3 });
      context.fillText("PARTIAL", (MARGIN.left + right) / 2, bottom / 2);
    }
  }

  #trace(context, { times, gap, colour }, values, x, y) {
    Object.assign(context, { strokeStyle: colour, fillStyle: colour });
    const follows = (n) => n > 0 && n < times.length && values[n - 1] !== null && values[n] !== null && times[n] - times[n - 1] <= gap;
    const [line, dots] = [new Path2D(), new Path2D()];
    values.forEach((value, n) => {
      if (value === null) return;
      const at = [x(times[n]), y(value)];
      line[follows(n) ? "lineTo" : "moveTo"](...at);
      if (times.length <= 60 || !(follows(n) || follows(n + 1))) {
        dots.moveTo(...at);
        dots.arc(...at, 2.5, 0, 2 * Math.PI);
      }
    });
    context.stroke(line);
    context.fill(dots);
  }

  #point(offset) {
    const width = $("chart").clientWidth;
    const [first, last] = this.#times;
    const ms = first + ((offset - MARGIN.left) / (width - MARGIN.left - MARGIN.right)) * (last - first);
    const hits = this.#curves.map((curve) => ({ curve, n: nearest(curve.times, ms) }))
      .filter(({ curve, n }) => Math.abs(curve.times[n] - ms) <= curve.gap);
    const row = ({ curve, n }) => element("div", {}, swatch(curve.colour), `${curve.label}, ${words.instant(curve.times[n])}: `,
      element("strong", {}, curve.values[n] === null ? "no value" : words.value(curve.values[n])));
    const tooltip = $("tooltip");
    tooltip.hidden = !hits.length;
    tooltip.replaceChildren(...hits.slice(0, MOST_IN_TOOLTIP).map(row));
    tooltip.style.left = `${offset < width / 2 ? offset + 14 : offset - 14 - tooltip.offsetWidth}px`;
  }
}
