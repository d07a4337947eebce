// The one notice above the plot. An action that failed covers what is said of the answer, until the next action or until that changes.

import { $, element, render } from "./dom.js";
import { changes } from "./state.js";
import * as words from "./words.js";

const LINES_UNFOLDED = 4;
const LONGEST_LIST = 100; // characters
const TIME_KEYS = ["date", "year", "month"];
const REASONS = { incomplete: "only in part", uncovered: "off the grid" };

// Each is { kind, lead, lines, buttons }, where `buttons` maps a label to what it does.
let ofAnswer = null;
let ofAction = null;

function draw() {
  const { kind = "refused", lead, lines = [], buttons = {} } = ofAction ?? ofAnswer ?? {};
  const list = (some) => some.length && element("ul", {}, ...some.map((line) => element("li", {}, line)));
  const rest = lines.slice(LINES_UNFOLDED);
  Object.assign($("notice"), { className: kind, hidden: !lead });
  render($("notice"), [lead, lines, Object.keys(buttons)], () => [
    element("strong", {}, lead),
    list(lines.slice(0, LINES_UNFOLDED)),
    rest.length && element("details", {}, element("summary", {}, `and ${words.count(rest.length)} more`), list(rest)),
    ...Object.keys(buttons).map((name) => element("button", { name, onclick: () => (ofAction ?? ofAnswer).buttons[name]() }, name)),
  ]);
}

export function aboutAnswer(notice) {
  const said = (each) => JSON.stringify([each?.lead, each?.lines]);
  if (notice && said(notice) !== said(ofAnswer)) ofAction = null;
  ofAnswer = notice;
  draw();
}

export function aboutAction(notice) {
  ofAction = notice;
  draw();
}

/** Whether the entry says only that a site is silent, and names no field that it is known to hold. */
export const mayHoldMore = ({ reason, count, key }) => reason === "unreachable" && !count && Boolean(key.valid?.includes("/to/"));

/** A long list keeps its ends. Downloads have all of it. */
function abridged(list) {
  const values = list.replace(/\/by\/[^/]*/g, "").split("/");
  return list.length > LONGEST_LIST && values.length > 2 ? `some from ${values[0]} to ${values.at(-1)}` : list;
}

/** What the lake lists as missing, with its reasons. Keys that only repeat the request are left out. */
export function missingLines(missing = [], { request }) {
  const line = ({ key, reason, count, site, note }) => {
    if (key.share_covered) return `the grid covers only ${Math.floor(100 * key.share_covered)}% of ${key.region ?? "the area"}`;
    if (mayHoldMore({ reason, count, key })) return `${site} is unreachable, and may hold more of this`;
    const isTelling = ([name, value]) => name !== "param" && (request[name] !== value || TIME_KEYS.includes(name));
    const keys = Object.entries(key).filter(isTelling).map(([name, value]) => `${name}=${abridged(value)}`).join(", ");
    const why = [REASONS[reason] ?? reason, ...[site, note].filter(Boolean).map((text) => `(${text})`)].join(" ");
    return `${why}${count ? `, ${words.fields(count)}` : ""}${keys && `: ${keys}`}`;
  };
  return [...new Set(missing.map(line))];
}

changes.addEventListener("change", () => aboutAction(null));
