// Asks for a series and shows it, with what it cost and what it lacks.

import * as api from "./api.js";
import { Chart } from "./chart.js";
import { curvesOf } from "./curves.js";
import { $, element, swatch } from "./dom.js";
import { snippet } from "./snippets.js";
import * as words from "./words.js";

const MOST_IN_LEGEND = 8;
const MOST_MISSING = 100;

/** Keys that only repeat the request are left out. */
function missingList(missing, { request }) {
  const line = ({ key, reason, count, site }) => {
    const keys = Object.entries(key).filter(([name, value]) => name === "date" || request[name] !== value).map((pair) => pair.join("=")).join(", ");
    return element("li", {}, `${reason}${site ? ` (${site})` : ""}${count ? `, ${words.count(count)} fields` : ""}: ${keys}`);
  };
  const more = missing.length - MOST_MISSING;
  return element("ul", {}, ...missing.slice(0, MOST_MISSING).map(line), more > 0 && element("li", {}, `and ${more} more`));
}

function title({ series: [first] }, place) {
  if (!first) return "";
  const what = `${first.long_name || first.short_name}${first.units ? ` (${words.units(first.units)})` : ""}`;
  if (!place.isPoints) return `${what}, mean over ${place.name}`;
  return `${what} at ${place.name ?? words.place(first.latitude[0], first.longitude[0])}`;
}

export class Answer {
  #chart = new Chart();
  #asking = null;
  #shown = null;

  constructor() {
    $("downloads").addEventListener("click", ({ target }) => target.dataset.format && this.#download(target));
    $("snippets").addEventListener("click", ({ target }) => target.dataset.kind && this.#copy(target));
  }

  get isBusy() {
    return this.#asking !== null;
  }

  async ask(query, place) {
    this.#asking?.abort();
    const asking = (this.#asking = new AbortController());
    $("answer").setAttribute("aria-busy", true);
    try {
      this.#show(await api.series(query, asking.signal), query, place);
    } catch (error) {
      if (asking.signal.aborted) return;
      this.#clear();
      this.#explain(error, query);
    }
    this.#asking = null;
    $("answer").setAttribute("aria-busy", false);
  }

  refuse(message) {
    this.#notify("refused", element("p", {}, message));
  }

  #clear() {
    this.#shown = null;
    this.#chart.show([]);
    $("title").textContent = "";
    $("legend").replaceChildren();
    $("facts").hidden = $("empty").hidden = true;
  }

  #show(answer, query, place) {
    this.#clear();
    this.#shown = { query, place };
    const { curves, total } = curvesOf(answer);
    const span = answer.partial ? ["from", "to"].map((id) => Date.parse($(id).value)).filter(Number.isFinite) : [];
    $("title").textContent = (answer.partial ? "Partial: " : "") + title(answer, place);
    const notes = [
      curves.length > MOST_IN_LEGEND && `and ${curves.length - MOST_IN_LEGEND} more`,
      total > curves.length && `only ${curves.length} of ${words.count(total)} curves are drawn`,
      curves.some(({ means }) => means) && "bold: one-year running mean",
      curves.length && curves.every(({ values }) => values.every((v) => v === null)) && "the fields have no values here",
    ];
    $("legend").append(
      ...curves.slice(0, MOST_IN_LEGEND).map(({ colour, label }) => element("li", {}, swatch(colour), label)),
      ...notes.filter(Boolean).map((note) => element("li", {}, note)),
    );
    $("fields").textContent = words.count(answer.fields);
    $("seconds").textContent = words.duration(answer.ms);
    $("moved").textContent = words.bytes(answer.moved);
    const saving = Math.round(answer.whole / answer.moved);
    $("whole").replaceChildren(words.bytes(answer.whole), saving > 1 ? element("small", {}, `${words.count(saving)}× more`) : "");
    $("facts").hidden = false;
    $("notice").hidden = true;
    if (answer.partial) {
      const lead = element("strong", {}, "Partial answer. The plot and its downloads lack these keys:");
      this.#notify("partial", lead, missingList(answer.missing, query));
    }
    this.#chart.show(curves, { partial: answer.partial, span }); // last, once its size is settled
  }

  #explain(error, query) {
    if (!(error instanceof api.Refusal)) return this.refuse(`No answer came from the gateway (${error.message}).`);
    if (error.code !== "incomplete") return this.refuse(`Refused: ${error.message}`);
    const accept = element("button", { onclick: () => $("partial").click() }, "Show the rest, marked as partial");
    const lead = element("strong", {}, "Refused, because the answer would be incomplete. These keys are missing:");
    this.#notify("refused", lead, missingList(error.missing, query), $("partial").checked ? "" : accept);
  }

  #notify(kind, ...content) {
    Object.assign($("notice"), { className: kind, hidden: false }).replaceChildren(...content);
  }

  async #download(button) {
    const { query } = this.#shown;
    button.disabled = true;
    try {
      const response = await api.extract(query, button.dataset.format);
      const [, download] = response.headers.get("Content-Disposition").match(/filename="(.*)"/);
      const href = URL.createObjectURL(await response.blob());
      element("a", { href, download }).click();
      setTimeout(() => URL.revokeObjectURL(href), 60_000);
    } catch (error) {
      this.#explain(error, query);
    }
    button.disabled = false;
  }

  async #copy(button) {
    const text = snippet(button.dataset.kind, this.#shown.query, this.#shown.place.fileName);
    const copied = await navigator.clipboard?.writeText(text).then(() => true, () => false);
    $("code-title").textContent = `${button.textContent}${copied ? ", copied to the clipboard" : ""}`;
    $("code-text").textContent = text;
    $("code").showModal();
  }
}
