// The form above the plot, and the request that it spells.

import { $, element } from "./dom.js";
import { DAY } from "./simulations.js";
import { day } from "./words.js";

const OFFERED = ["levtype", "levelist", "number", "resolution"];
const naturally = (a, b) => a.localeCompare(b, "en", { numeric: true });

function offer(select, options, preferred) {
  const values = options.map(([value]) => value);
  if (values.join() === [...select.options].map((option) => option.value).join()) return;
  const kept = [select.value, preferred].find((value) => values.includes(value)) ?? values[0];
  select.replaceChildren(...options.map(([value, label]) => new Option(label, value, false, value === kept)));
}

export class Choices {
  #simulations = [];
  #selects = new Map();
  #typed = new Set(); // Dates that nobody has typed follow a growing simulation.

  constructor(onChange) {
    for (const name of OFFERED) {
      this.#selects.set(name, element("select"));
      $("other-keys").append(element("label", { hidden: true }, name, this.#selects.get(name)));
    }
    $("choices").addEventListener("submit", (event) => event.preventDefault());
    $("choices").addEventListener("change", ({ target }) => {
      this.#typed[target.value ? "add" : "delete"](target.id);
      onChange();
    });
  }

  follow(simulations) {
    const ids = (list) => list.map(({ id }) => id).join();
    if (ids(simulations) !== ids(this.#simulations)) this.#typed.clear();
    this.#simulations = simulations;
    if (!simulations.length) return;
    const names = Object.assign({}, ...simulations.map((each) => each.names));
    const params = this.#stored("param").map((id) => [id, this.#spell(id, names)]);
    offer($("param"), params, "167");
    for (const [name, select] of this.#selects) {
      const values = this.#stored(name);
      offer(select, ["all", ...values].map((value) => [value, value]));
      select.parentElement.hidden = values.length < 2;
    }
    // The time that they share, or else all of it.
    const [firsts, lasts] = ["firstBase", "lastBase"].map((end) => simulations.map((each) => each[end]));
    const shared = [Math.max(...firsts), Math.min(...lasts)];
    const [from, to] = shared[0] <= shared[1] ? shared : [Math.min(...firsts), Math.max(...lasts)];
    for (const [id, ms] of [["from", from], ["to", to]]) {
      if (!this.#typed.has(id) && document.activeElement !== $(id)) $(id).value = day(ms);
    }
  }

  /** The body for /v1/extract, or null while something is still to be chosen. */
  query(place) {
    const [first] = this.#simulations;
    if (!first || !place || !$("choices").checkValidity()) return null;
    const request = {};
    for (const name of Object.keys(first.keys)) {
      request[name] = [...new Set(this.#simulations.map(({ keys }) => keys[name]))].join("/");
    }
    request.param = $("param").selectedOptions[0].text;
    for (const [name, select] of this.#selects) {
      if (!select.parentElement.hidden) request[name] = select.value;
    }
    const [from, to] = ["from", "to"].map((id) => $(id).value.replaceAll("-", ""));
    request.date = from === to ? from : `${from}/to/${to}`;
    if (first.axes.includes("time") && this.#hasSeveralTimesADay()) request.time = "all";
    if (first.axes.includes("step")) request.step = "all";
    const reduce = [!place.isPoints && "area-mean", $("period").value].filter(Boolean).join("/");
    if (reduce) request.reduce = reduce;
    return { request: { ...request, feature: place.feature }, partial: $("partial").checked };
  }

  #stored(name) {
    return [...new Set(this.#simulations.flatMap(({ choices }) => choices[name]))].sort(naturally);
  }

  /** By its short name, unless that is unknown or shared. */
  #spell(id, names) {
    const name = names[id];
    const isOwn = Object.values(names).filter((other) => other === name).length === 1;
    return isOwn && !["", "unknown", "~"].includes(name) ? name : id;
  }

  #hasSeveralTimesADay() {
    const parts = this.#simulations.flatMap((each) => each.parts);
    const times = new Set(parts.flatMap(({ stream }) => [stream.first.time, stream.last.time]));
    return times.size > 1 || parts.some((part) => part.stream.steps > (part.lastBase - part.firstBase) / DAY + 1);
  }
}
