// Signs in, switches between the views, and keeps the live ones fresh.

import { get, signIn, signOut } from './api.js';
import { $, h, reporting, show } from './dom.js';
import * as audit from './audit.js';
import * as fence from './fence.js';
import * as flows from './flows.js';
import * as health from './health.js';
import * as policy from './policy.js';

const VIEWS = { flows, fence, policy, audit };
const STATUS_MILLIS = 500;
const STATUS_LIMIT_MILLIS = 15000;
const FLOWS_MILLIS = 3000;

let current;
let knownVersion;
let knownCaller;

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
    // Nothing that one caller was shown may stay in the page for the next.
    return location.reload();
  }
  knownCaller = caller && JSON.stringify(caller);
  show($('#who'), caller && (caller.name === caller.role ? caller.name : `${caller.name} (${caller.role})`));
  const auditor = caller?.role === 'auditor';
  $('nav a[href="#audit"]').hidden = !auditor;
  display(!caller ? 'sign-in' : Object.hasOwn(VIEWS, wanted) && (auditor || wanted !== 'audit') ? wanted : 'flows');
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
    if (status.version !== knownVersion && health.grantsLeases(status)) {
      const { categories } = await get('policy/categories');
      show($('#categories'), categories.map((name) => h('option', { value: name })));
      if (current === 'policy') {
        await policy.open();
      }
      knownVersion = status.version;
    }
  } catch (error) {
    if (error.status === 401) {
      location.reload();
    } else {
      health.failed(error);
    }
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

$('#sign-out').addEventListener('click', reporting(() => signOut().then(() => location.reload())));
addEventListener('hashchange', reporting(route));
display('sign-in');
setInterval(() => (document.hidden || current === 'sign-in' ? health.rest() : health.checkAge()), STATUS_MILLIS);
poll(STATUS_MILLIS, () => current !== 'sign-in', refreshStatus);
poll(FLOWS_MILLIS, () => current === 'flows', reporting(flows.open));
await reporting(route)();
