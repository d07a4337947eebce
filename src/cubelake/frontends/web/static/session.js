// The tab's token: one that was pasted, or one from the centre's provider, which renews itself.

import * as oauth from "./vendor/libraries.js";

const TOKEN = "cubelake-token";
const RENEWAL = "cubelake-renewal";
const ATTEMPT = "cubelake-attempt";
const RETRY_PAUSE = 30_000;
const PROVIDER_PATIENCE = 10_000;
const HOME = new URL(".", location).href;

const read = (name) => JSON.parse(sessionStorage.getItem(name));
const write = (name, value) => sessionStorage.setItem(name, JSON.stringify(value));
let renewing; // A refresh token may work only once, so calls share a renewal.

export const token = () => sessionStorage.getItem(TOKEN);

export const open = (given) => sessionStorage.setItem(TOKEN, given);

export function close() {
  sessionStorage.removeItem(TOKEN);
  sessionStorage.removeItem(RENEWAL);
}

/** The provider's addresses and this page's client id, or null if the lake has no provider. */
export async function provider() {
  const response = await fetch("v1/sign-in");
  if (response.status === 404) return null;
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.message);
  return answer;
}

/** Leaves for the provider, which sends the user back with a code. */
export async function leaveToSignIn(server) {
  const [verifier, state] = [oauth.generateRandomCodeVerifier(), oauth.generateRandomState()];
  write(ATTEMPT, { server, verifier, state, hash: location.hash });
  const address = new URL(server.authorization_endpoint);
  const asked = {
    response_type: "code",
    client_id: server.client_id,
    redirect_uri: HOME,
    scope: server.scope,
    state,
    nonce: state,
    code_challenge: await oauth.calculatePKCECodeChallenge(verifier),
    code_challenge_method: "S256",
  };
  for (const [name, value] of Object.entries(asked)) address.searchParams.set(name, value);
  location.assign(address);
}

// The code leaves the address at once, and what the user had chosen returns to it.
const answer = new URLSearchParams(location.search);
const attempt = answer.has("state") && read(ATTEMPT);
sessionStorage.removeItem(ATTEMPT);
if (attempt) history.replaceState(null, "", HOME + attempt.hash);

/** Swaps the code for a token, if the user has just come back. Returns whether they have. */
export async function finishSignIn() {
  if (!attempt) return false;
  const { server, verifier, state } = attempt;
  const client = { client_id: server.client_id };
  const code = oauth.validateAuthResponse(server, client, answer, state);
  const response = await oauth.authorizationCodeGrantRequest(server, client, oauth.None(), code, HOME, verifier, options(server));
  keep(server, await granted(response));
  return true;
}

/** Past half its life, the token is renewed in the background, so no call waits for the provider. */
export function renewIfDue() {
  if (Date.now() >= read(RENEWAL)?.due) renew();
}

/** Resolves to whether there is a new token. */
export function renew() {
  renewing ??= refresh().catch(() => false).finally(() => (renewing = null));
  return renewing;
}

async function refresh() {
  const { server, refreshToken } = read(RENEWAL) ?? {};
  if (!refreshToken) return false;
  write(RENEWAL, { server, refreshToken, due: Date.now() + RETRY_PAUSE });
  const response = await oauth.refreshTokenGrantRequest(server, { client_id: server.client_id }, oauth.None(), refreshToken, options(server));
  const tokens = await granted(response);
  if (!read(RENEWAL)) return false; // The user has signed out meanwhile.
  keep(server, { refresh_token: refreshToken, ...tokens });
  return true;
}

/** Only the access token says who the user is, and the gateway checks it. The ID token is not used. */
async function granted(response) {
  const body = await response.json().catch(() => ({}));
  if (body.access_token) return body;
  throw new Error(body.error_description ?? body.error ?? `the provider answered ${response.status}`);
}

function keep(server, { access_token, refresh_token, expires_in = 300 }) {
  open(access_token);
  write(RENEWAL, { server, refreshToken: refresh_token, due: Date.now() + (1000 * expires_in) / 2 });
}

/** A gateway names a provider without TLS only on loopback. */
const options = (server) => ({
  [oauth.allowInsecureRequests]: server.token_endpoint.startsWith("http:"),
  signal: AbortSignal.timeout(PROVIDER_PATIENCE),
});
