// Calls to the JSON API. The session's token lives only in this tab.

const KEY = 'pmesh-session';

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

const silent = () => Promise.reject(new Error(`The control node at ${location.host} does not answer.`));

/** A node may also go away in the middle of an answer. */
const content = (response) => response.json().catch(silent);

export async function request(method, path, { query = {}, body, token, signal } = {}) {
  const bearer = token ?? sessionStorage.getItem(KEY);
  const response = await fetch(`api/v1/${path}?${new URLSearchParams(query)}`, {
    method,
    headers: { 'Content-Type': 'application/json', ...(bearer && { Authorization: `Bearer ${bearer}` }) },
    body: body && JSON.stringify(body),
    signal,
  }).catch(silent);
  if (!response.ok) {
    const problem = await response.json().catch(() => ({ error: response.statusText }));
    throw new ApiError(response.status, problem.error);
  }
  return response;
}

export const get = async (path, query, signal) => content(await request('GET', path, { query, signal }));

export const post = async (path, body, query) => content(await request('POST', path, { body, query }));

export async function signIn(ticket) {
  const response = await request('POST', 'session', { token: ticket });
  sessionStorage.setItem(KEY, (await response.json()).token);
}

export async function signOut() {
  await request('DELETE', 'session');
  sessionStorage.removeItem(KEY);
}
