// Signs in, switches between the views, and keeps the live ones fresh.

import { get, signIn, signOut } from './api.js';
import { $, h, notice, reporting, show } from './dom.js';
import * as audit from './audit.js';
import * as consent from './consent.js';
import * as fence from './fence.js';
import * as flows from './flows.js';
import * as health from './health.js';
import * as observed from './observed.js';
import * as policy from './policy.js';

const VIEWS = { flows, fence, policy, observed, consent, audit };
const RESERVED = {
  audit: { roles: ['auditor'], why: 'The audit is for auditors' },
  consent: { roles: ['admin', 'auditor'], why: "Members' choices are for admins and auditors" },
};
const STATUS_MILLIS = 500;
const STATUS_LIMIT_MILLIS = 15000;
const FLOWS_MILLIS = 3000;
const ENDED = 'pmesh-ended';

let current;
let knownCaller;
let signingOut = false;

/** The newest version that the roots have reported, while they can tell. */
let liveVersion;
let categoriesFor;
let answeredFor;

function remember() {
  if (knownCaller && !signingOut) {
    sessionStorage.setItem(ENDED, JSON.stringify({ caller: knownCaller, draft: policy.draft() }));
  }
}

/** Reloads, since nothing that one caller was shown may stay in the page for the next. */
function leave() {
  remember();
  location.reload();
}

/** Says why a sign-in ended. Its draft goes back to the same caller only. */
function takeUp() {
  const ended = JSON.parse(sessionStorage.getItem(ENDED));
  show($('#ended'), ended && !knownCaller && notice(`Your sign-in has expired, or its node has restarted.
    ${ended.draft ? 'Open the new link in this tab to get your draft back.' : ''}`));
  if (ended && knownCaller) {
    sessionStorage.removeItem(ENDED);
    if (ended.draft && ended.caller === knownCaller) {
      policy.resume(ended.draft);
    }
  }
}

function display(name) {
  current = name;
  document.querySelectorAll('main > section').forEach((section) => (section.hidden = section.id !== `${name}-view`));
  document.querySelectorAll('nav a').forEach((tab) => (tab.ariaCurrent = tab.hash === `#${name}` ? 'page' : null));
  $('nav').hidden = $('#sign-out').hidden = name === 'sign-in';
}

async function route() {
  const wanted = location.hash.slice(1);
  if (wanted.startsWith('login=')) {
    history.replaceState(null, '', '#flows');
    await signIn(wanted.slice('login='.length));
  }
  const caller = await get('session').catch((error) => (error.status === 401 ? null : Promise.reject(error)));
  if (knownCaller && JSON.stringify(caller) !== knownCaller) {
    return leave();
  }
  knownCaller = caller && JSON.stringify(caller);
  takeUp();
  show($('#who'), caller && (caller.name === caller.role ? caller.name : `${caller.name} (${caller.role})`));
  const barred = (view) => Object.hasOwn(RESERVED, view) && !RESERVED[view].roles.includes(caller?.role);
  Object.keys(RESERVED).forEach((view) => ($(`nav a[href="#${view}"]`).hidden = barred(view)));
  display(!caller ? 'sign-in' : Object.hasOwn(VIEWS, wanted) && !barred(wanted) ? wanted : 'flows');
  show($('#not-allowed'), caller && barred(wanted) && notice(`${RESERVED[wanted].why}, so this is Flows.`));
  if (caller) {
    health.servedBy((await get('node')).name);
  }
  await VIEWS[current]?.open();
}

async function refreshStatus() {
  try {
    const status = await get('status', {}, AbortSignal.timeout(STATUS_LIMIT_MILLIS));
    health.answered(status);
    fence.draw(status);
    consent.follow(status, current === 'consent');
    observed.name(status.observing);
    liveVersion = health.grantsLeases(status) ? status.version : undefined;
  } catch (error) {
    if (error.status === 401) {
      leave();
    } else {
      health.failed(error);
    }
  }
}

const policyLags = () => current === 'policy' && policy.isBehind(liveVersion);

/** These views are drawn on request, and a new version may change their answers. */
function renewAnswer() {
  const outdated = answeredFor !== undefined && ['consent', 'observed'].includes(current);
  answeredFor = liveVersion;
  return outdated ? reporting(VIEWS[current].open)() : undefined;
}

async function refreshCategories() {
  const version = liveVersion;
  const { categories } = await get('policy/categories');
  show($('#categories'), categories.map((name) => h('option', { value: name })));
  categoriesFor = version;
}

async function suggestNames({ target }) {
  const part = target.value.trim();
  const { names } = part === '' ? { names: [] } : await get('policy/names', { part });
  if (part === target.value.trim()) {
    show($('#names'), names.map((name) => h('option', { value: name })));
  }
}

/** The next round starts only when the last has ended, so a slow node is never piled upon. */
async function poll(millis, wanted, action) {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, millis));
    if (!document.hidden && wanted()) {
      await action();
    }
  }
}

$('#sign-out').addEventListener('click', reporting(async () => {
  signingOut = true;
  await signOut();
  leave();
}));
for (const field of document.querySelectorAll('[list=names]')) {
  // These are only suggestions, so a failure shows nothing.
  field.addEventListener('input', (event) => suggestNames(event).catch(() => {}));
}
addEventListener('pagehide', () => policy.draft() && remember());
addEventListener('hashchange', reporting(route));
display('sign-in');
setInterval(() => (document.hidden || current === 'sign-in' ? health.rest() : health.checkAge()), STATUS_MILLIS);
poll(STATUS_MILLIS, () => current !== 'sign-in', refreshStatus);
// Apart from the status, so that a slow root is not taken for this node's silence.
poll(STATUS_MILLIS, () => liveVersion && policyLags(), reporting(policy.open));
// The categories are only suggestions, and a failure is tried again.
poll(STATUS_MILLIS, () => liveVersion && liveVersion !== categoriesFor, () => refreshCategories().catch(() => {}));
poll(STATUS_MILLIS, () => liveVersion && liveVersion !== answeredFor, renewAnswer);
poll(FLOWS_MILLIS, () => current === 'flows', reporting(flows.open));
await reporting(route)();
