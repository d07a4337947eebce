// An answer on the screen: its title, curves, notes and figures.

import { fullTitle } from "./cards.js";
import * as chart from "./chart.js";
import { curvesOf } from "./curves.js";
import { $, element } from "./dom.js";
import * as words from "./words.js";

const MOST_CURVES = 64;

/** The job that is plotted, with the answer's snapshot and a name for its files. */
export let shown = null;

export function clear({ inviting = false } = {}) {
  shown = null;
  chart.show([]);
  $("title").textContent = $("notes").textContent = "";
  $("facts").hidden = true;
  $("empty").hidden = !inviting;
}

/** What every curve has in common, as parts of a title. */
function describe({ series }, { simulations, lacking, place, show, isJoined }, cell) {
  const [{ key, long_name, short_name, units, per }] = series;
  const named = new Set(simulations.flatMap(({ parameters }) => parameters.flatMap(({ keys }) => keys.flatMap(Object.keys))));
  const isShared = (name) => key[name] && series.every((each) => each.key[name] === key[name]);
  const isTelling = (name) => !["gridspec", "resolution", "steptype", "timeoffset"].includes(name) && !(name === "levtype" && ["pl", "sfc"].includes(key[name]));
  const where = place.isPoints ? `at ${place.name}${cell && cell !== place.name ? ` (cell ${cell})` : ""}` : `mean over ${place.by ? "each area of " : ""}${place.name}`;
  const keys = [...named].filter((name) => isShared(name) && isTelling(name)).map((name) => words.key(name, key));
  const models = simulations.filter((each) => !lacking.includes(each)).map(fullTitle);
  const unit = [series.every((each) => each.units === units) && words.units(units), per && series.every((each) => each.per === per) && `per ${per}`].filter(Boolean).join(" ");
  return {
    title: [`${long_name || short_name}${unit && ` (${unit})`}`, ...keys, show, where, isJoined ? `${models.join(" and ")} joined` : models.length === 1 && models[0]],
    file: [short_name, ...keys, show, ...models.slice(0, 3), isJoined && "joined", place.name.replace(/\.\w*json$/, "")],
  };
}

/** Whether a curve has points that the axis of another calendar shows at another date. */
const isFitted = ({ points, calendar }, axis) => calendar !== axis && points.some(({ x, start = x }) => words.day(start, calendar) !== words.day(calendar.toward(axis, start), axis));

function notesOn({ series, inferred }, curves, left, { place, simulations, unfit }) {
  const share = series.flatMap((each) => each.share?.flat() ?? []).reduce((least, own) => Math.min(least, own), 1);
  return [
    unfit && `Each step is shown, since this variable and these dates give no ${unfit}.`,
    share < 1 && `Cells without values are left out: as little as ${Math.floor(100 * share)}% of ${place.by ? "an" : "the"} area has any.`,
    left && `${words.count(left)} more curves are not drawn: choose a level or a member, or download them.`,
    place.features > 1 && !place.by && `The ${place.features} areas are pooled, as no property tells them apart.`,
    curves.some((curve) => isFitted(curve, curves[0].calendar)) && `The axis has the ${curves[0].calendar.name} calendar, and the other calendars' days are fitted into its months. Point at a value for its own date.`,
    curves.some(({ means }) => means) && "Bold: the running mean over a year.",
    curves.some(({ points }) => points.some(({ whole }) => !whole)) && "Rings: periods that lack steps.",
    curves.every(({ points }) => points.every(({ value }) => value === null)) && "The fields have no values here.",
    inferred.length && `No schedule declares ${inferred.join(" or ")}, so what is due was inferred from what is stored.`,
    !simulations[0].dated && "A climatology has no year: the one shown means nothing.",
  ].filter(Boolean).join(" ");
}

/** From its reform on, `standard` is Gregorian. */
const calendarOf = ({ key: { calendar }, times }) => (calendar === "standard" && times[0] >= "1582-10-15" ? undefined : calendar);

export function show(answer, job) {
  const byRun = new Set(job.simulations.map(({ keys }) => `${keys.date} ${keys.time}`)).size > 1;
  const { curves, left, cell } = curvesOf(answer, job.place.isPoints, MOST_CURVES, byRun);
  const { title, file } = describe(answer, job, cell);
  const hasOneCalendar = new Set(answer.series.map(calendarOf)).size === 1;
  $("downloads").querySelector("[data-format=netcdf]").hidden = !hasOneCalendar;
  shown = { ...job, hasOneCalendar, snapshot: answer.snapshot, fields: answer.fields, name: file.filter(Boolean).join("_").replace(/[^\p{L}\p{N}._-]+/gu, "-").slice(0, 180) };
  $("title").textContent = (answer.partial || job.lacking.length ? "Partial: " : "") + title.filter(Boolean).join(", ");
  $("notes").textContent = notesOn(answer, curves, left, job);
  const saving = Math.round(answer.whole / answer.moved);
  $("fields").textContent = words.count(answer.fields);
  $("seconds").textContent = words.duration(answer.ms);
  $("moved").textContent = words.bytes(answer.moved);
  $("whole").replaceChildren(words.bytes(answer.whole), saving > 1 ? element("small", {}, `${words.count(saving)}× more`) : "");
  $("facts").hidden = false;
  chart.show(curves);
}
