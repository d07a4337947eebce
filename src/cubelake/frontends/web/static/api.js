// Calls to the gateway that served this page.

import * as session from "./session.js";

const LISTING_PATIENCE = 20_000;

export class Refusal extends Error {
  constructor({ error, message, missing = [] }) {
    super(message);
    Object.assign(this, { code: error, missing });
  }
}

function send(path, options) {
  if (!/^[!-~]+$/.test(session.token() ?? "")) {
    throw new Refusal({ error: "unauthorized", message: "that is not a token" });
  }
  const headers = { Authorization: `Bearer ${session.token()}` };
  return fetch(path, { ...options, headers }).catch(({ message }) => {
    throw new Refusal({ error: "unavailable", message: `no answer came from the gateway (${message})` });
  });
}

async function call(path, options = {}) {
  session.renewIfDue();
  let response = await send(path, options);
  if (response.status === 401 && (await session.renew())) response = await send(path, options);
  if (response.ok) return response;
  const otherwise = { error: "unavailable", message: `the gateway answered ${response.status}` };
  throw new Refusal(await response.json().catch(() => otherwise));
}

export const simulations = async (options) =>
  (await call(`v1/simulations?${new URLSearchParams(options)}`, { signal: AbortSignal.timeout(LISTING_PATIENCE) })).json();

export const sites = async () => (await call("v1/sites", { signal: AbortSignal.timeout(LISTING_PATIENCE) })).json();

export const place = async (feature) => (await call("v1/place", { method: "POST", body: JSON.stringify({ feature }) })).json();

export const stations = async (table) => (await call("v1/stations", { method: "POST", body: JSON.stringify(table) })).json();

export const cost = async (request) => (await call("v1/cost", { method: "POST", body: JSON.stringify({ request }) })).json();

export const extract = (query, format, { signal, lacking = [] }) =>
  call(`v1/extract?${new URLSearchParams([["format", format], ...lacking.map(({ name }) => ["lacking", name])])}`, { method: "POST", body: JSON.stringify(query), signal });

export async function series(query, signal) {
  const began = performance.now();
  const response = await extract(query, "json", { signal });
  const answer = await response.json();
  const header = (name) => Number(response.headers.get(name));
  return {
    ...answer,
    ms: performance.now() - began,
    fields: header("X-Fields"),
    moved: header("Content-Length"),
    whole: header("X-Whole-Bytes"),
  };
}
