// Says when the page no longer shows the cluster as it is, and what to do about it.

import { $, notice, show, time } from './dom.js';

const STALE_MILLIS = 3500;

let node = location.host;
let lastAnswer = Date.now();
let askingSince = lastAnswer;
let lastFailure;
let troubles = [];

export function servedBy(name) {
  node = `${name} (${location.host})`;
}

export function answered(status) {
  lastAnswer = Date.now();
  lastFailure = undefined;
  troubles = troublesOf(status);
  const fenced = status.fenced === status.version;
  if (!grantsLeases(status)) {
    draw('no lease can be granted', 'bad');
  } else if (status.fencingChoices) {
    draw(`version ${status.version}, fencing choices`, 'warn');
  } else {
    draw(`version ${status.version} ${fenced ? 'in force' : 'fencing'}`, fenced && troubles.length === 0 ? 'good' : 'warn');
  }
}

/** An error with a status came from the node. Any other is the browser's, and tells nothing. */
export function failed(error) {
  lastFailure = error.status && error.message;
  drawStale();
}

/** A frozen node gives no error, so silence counts too. */
export function checkAge() {
  if (Date.now() - Math.max(lastAnswer, askingSince) > STALE_MILLIS) {
    drawStale();
  }
}

/** The page does not ask while it is hidden or signed out, so that time is no silence. */
export function rest() {
  askingSince = Date.now();
}

const knowsPolicy = (status) => Number(status.directory?.revision ?? 0) > 0;

const names = (nodes) => nodes.map(({ node }) => `${node.name} (${node.address})`).join(', ');

function hasMajority(status) {
  const members = status.nodes.filter((node) => node.root?.phase === 'MEMBER');
  return knowsPolicy(status) && members.length > status.directory.roster.seats.length / 2;
}

export const canGrant = (grantor) => Number(grantor?.grantMillis) > 0;

export const grantsLeases = (status) =>
  hasMajority(status) && status.nodes.some((node) => canGrant(node.asWarden));

function troublesOf(status) {
  const gone = status.nodes.filter((node) => !node.reachable);
  return [
    !grantsLeases(status) && `No lease can be granted, so all guarded traffic is refused once the present leases end. ${cause(status)}`,
    gone.length > 0 && `No answer from ${names(gone)}. Start each again, or mend the network to it.`,
  ].filter(Boolean);
}

function cause(status) {
  if (!hasMajority(status)) {
    return 'A majority of the roots must be running.';
  }
  if (status.suspended) {
    return "After a restore, an admin confirms the policy with 'pmesh policy apply --resume'.";
  }
  if (status.directory.awaitedWardens.length > 0) {
    return `The roots have started from their disks, and wait for most wardens of each cell: ${status.directory.awaitedWardens.join(', ')}.`;
  }
  return Number(status.version) === 0 ? 'No policy has been applied yet.' : 'No warden holds a grant from the roots.';
}

function drawStale() {
  troubles = [
    `${lastFailure ? `The control node ${node} cannot tell the status: ${lastFailure}.` : `The control node ${node}, which serves this page, does not answer.`}
      What you see is old, from ${time(new Date(lastAnswer).toISOString())}.
      Run 'pmesh status' to see which nodes are up, and 'pmesh console --web HOST:PORT' for another one's page.`,
  ];
  draw('status unknown', 'bad', true);
}

function draw(text, tone, stale = false) {
  const badge = show($('#version'), text);
  badge.className = `pill ${tone}`;
  badge.hidden = false;
  show($('#health'), troubles.map(notice));
  $('main').classList.toggle('stale', stale);
}
