// The sites in the header, and the banner while one of them, or the gateway, does not answer.

import { $, element, render, swatch } from "./dom.js";

const COLOURS = ["#2aa9c9", "#8b7be8", "#e2a336", "#3fb58a", "#d977b5", "#7c9a3a", "#5b8def", "#a9846a"];

let sites = [];

export const colour = (name) => COLOURS[sites.findIndex(({ site }) => site === name) % COLOURS.length];
export const silent = () => sites.filter(({ reachable }) => !reachable).map(({ site }) => site);

function draw(stateOf, outage, links = []) {
  $("sites").replaceChildren(...sites.map((each) =>
    element("li", { className: stateOf(each) }, swatch(colour(each.site)), each.site, element("small", {}, stateOf(each)))));
  render($("outage"), [outage, links], () => [outage, ...links.flatMap(([site, href]) => [" ", element("a", { href }, `Go to ${site}.`)])]);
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

/** A gateway whose site is closed still tells where the others are. */
export function showUnknown(reason, { site, sites: gateways = {}, in_maintenance: closed = [] } = {}) {
  const others = closed.includes(site) ? Object.entries(gateways).filter(([name, [url]]) => name !== site && /^https?:/.test(url)) : [];
  const links = others.map(([name, [url]]) => [name, `${url}/${location.hash}`]);
  draw(() => "unknown", `The list cannot be read: ${reason}. What you see may be out of date.`, links);
}
