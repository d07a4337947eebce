// The sites in the header, and the list of simulations.

import { $, element, swatch } from "./dom.js";
import { fitOneRequest, gather } from "./simulations.js";
import * as words from "./words.js";

const SITE_COLOURS = ["#2aa9c9", "#8b7be8", "#e2a336", "#3fb58a", "#d977b5", "#7c9a3a", "#5b8def", "#a9846a"];
const GROWING_FOR = 30_000;
const MOST_SHOWN = 200;

export class Catalog {
  #simulations = [];
  #colours = new Map();
  #growth = new Map(); // each simulation's last sequence, and when that rose
  #chosen = new Set();
  #shown = "";
  #onChoice;

  constructor(onChoice) {
    this.#onChoice = onChoice;
    $("filter").addEventListener("input", () => this.#draw());
  }

  get chosen() {
    return this.#simulations.filter(({ id }) => this.#chosen.has(id));
  }

  update(listing) {
    this.#colours = new Map(listing.sites.map(({ site }, n) => [site, SITE_COLOURS[n % SITE_COLOURS.length]]));
    this.#simulations = gather(listing);
    for (const { id, sequence } of this.#simulations) {
      const before = this.#growth.get(id);
      this.#growth.set(id, { sequence, at: before && sequence > before.sequence ? Date.now() : before?.at });
    }
    if (!this.#chosen.size && this.#simulations.length) this.#chosen.add(this.#simulations[0].id);
    this.#drawSites(listing.sites);
    this.#draw();
  }

  showOutage(text) {
    if ($("outage").textContent !== text) $("outage").textContent = text;
    $("outage").hidden = !text;
  }

  #drawSites(sites) {
    const pill = ({ site, reachable }) =>
      element("li", { className: reachable ? "" : "down" },
        swatch(this.#colours.get(site)), site, element("small", {}, reachable ? "up" : "down"));
    $("sites").replaceChildren(...sites.map(pill));
    const sentence = ({ site, heard }) =>
      `${site} is down${heard ? `, last heard at ${new Date(heard * 1000).toLocaleTimeString()}` : ""}.`;
    const down = sites.filter(({ reachable }) => !reachable).map(sentence).join(" ");
    this.showOutage(down && `${down} Data held there cannot be read, and may be missing from this list.`);
  }

  #draw() {
    const all = this.#simulations;
    const terms = $("filter").value.toLowerCase().split(/\s+/);
    const text = (each) => JSON.stringify([each.keys, each.names, each.parts.map((p) => [p.site, p.stream.name])]);
    const matching = all.filter((each) => terms.every((term) => text(each).toLowerCase().includes(term)));
    const shown = matching.slice(0, MOST_SHOWN);
    // Rebuilding an unchanged list would take the keyboard's focus away.
    const state = JSON.stringify([shown, matching.length, [...this.#chosen], shown.map((each) => this.#isGrowing(each))]);
    if (state === this.#shown) return;
    this.#shown = state;
    const total = (name) => all.reduce((sum, each) => sum + each[name], 0);
    $("totals").textContent = `${words.count(total("fields"))} fields, ${words.bytes(total("bytes"))}`;
    const focused = document.activeElement?.closest("#simulations input")?.value;
    const more = matching.length - shown.length;
    const note = more ? `${words.count(more)} more: narrow the filter.`
      : shown.length ? "" : all.length ? "Nothing matches." : "The lake is empty. Add GRIB with cubelake ingest.";
    $("simulations").replaceChildren(
      ...shown.map((each) => this.#card(each)), ...(note ? [element("li", { className: "note" }, note)] : []));
    [...$("simulations").querySelectorAll("input")].find((box) => box.value === focused)?.focus({ preventScroll: true });
  }

  #isGrowing({ id }) {
    return Date.now() - this.#growth.get(id).at < GROWING_FOR;
  }

  #card(simulation) {
    const { id, title, details, names, first, last, fields, bytes, expires } = simulation;
    const box = element("input", { type: "checkbox", value: id, checked: this.#chosen.has(id) });
    box.addEventListener("change", () => this.#toggle(simulation));
    const holdings = this.#holdings(simulation);
    const share = (ms) => `${(100 * ms) / (last - first || 1)}%`;
    const segment = (held) => element("span", {
      className: held.reachable ? "" : "down",
      style: { left: share(held.first - first), width: share(held.last - held.first), background: this.#colours.get(held.site) },
    });
    const row = (held) => [
      element("span", { className: held.reachable ? "" : "down" },
        swatch(this.#colours.get(held.site)), held.site, !held.reachable && " (down)"),
      element("span", {}, `${words.instant(held.first)} to ${words.instant(held.last)}`),
    ];
    const variables = Object.values(names);
    return element("li", {}, element("label", {},
      element("span", { className: "name" }, box, title,
        this.#isGrowing(simulation) && element("small", { className: "growing" }, "growing")),
      element("small", { title: details.map((pair) => pair.join("=")).join(", ") },
        details.map((pair) => words.key(...pair)).join(" · ")),
      element("span", { className: "timeline" }, ...holdings.map(segment)),
      element("span", { className: "holding" }, ...holdings.flatMap(row)),
      element("small", {}, variables.slice(0, 8).join(", "), variables.length > 8 && ` and ${variables.length - 8} more`),
      element("small", {}, `${words.count(fields)} fields, ${words.bytes(bytes)} · kept until ${words.day(expires)}`),
    ));
  }

  #holdings({ parts }) {
    const bySite = new Map();
    for (const part of parts) {
      const held = bySite.get(part.site) ?? part;
      bySite.set(part.site, { ...held, last: Math.max(held.last, part.last) });
    }
    return [...bySite.values()];
  }

  #toggle(simulation) {
    if (this.#chosen.has(simulation.id)) {
      if (this.chosen.length > 1) this.#chosen.delete(simulation.id);
    } else {
      if (!fitOneRequest([...this.chosen, simulation])) this.#chosen.clear();
      this.#chosen.add(simulation.id);
    }
    this.#shown = "";
    this.#draw();
    this.#onChoice();
  }
}
