// The sites in the header, and the banner while one of them, or the gateway, does not answer.

import { $, element, render, swatch } from "./dom.js";

const COLOURS = ["#2aa9c9", "#8b7be8", "#e2a336", "#3fb58a", "#d977b5", "#7c9a3a", "#5b8def", "#a9846a"];

let sites = [];

export const colour = (name) => COLOURS[sites.findIndex(({ site }) => site === name) % COLOURS.length];
export const silent = () => sites.filter(({ reachable }) => !reachable).map(({ site }) => site);

function draw(stateOf, outage) {
  $("sites").replaceChildren(...sites.map((each) =>
    element("li", { className: stateOf(each) }, swatch(colour(each.site)), each.site, element("small", {}, stateOf(each)))));
  render($("outage"), outage, () => [outage]);
  $("outage").hidden = !outage;
}

export function show(listed) {
  sites = listed;
  const sentence = ({ site, reachable, heard }) =>
    !reachable && `${site} is down${heard ? `, last heard at ${new Date(heard * 1000).toLocaleTimeString()}` : ""}.`;
  const down = sites.map(sentence).filter(Boolean).join(" ");
  const stateOf = (each) => (each.in_maintenance ? "closed" : each.reachable ? "up" : "down");
  draw(stateOf, down && `${down} Data held there cannot be read, and may be missing from this list.`);
}

export const showUnknown = (reason) => draw(() => "unknown", `The list cannot be read: ${reason}. What you see may be out of date.`);
