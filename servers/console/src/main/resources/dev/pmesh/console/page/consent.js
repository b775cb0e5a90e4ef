// One member's choices, their history, and where the member's data may be.

import { get } from './api.js';
import { $, asOfNow, faint, h, notice, pill, pills, reporting, show, table, time, values } from './dom.js';

const form = $('#consent-form');
let newest = 0;

/** The member whose card is shown, and whether a choice was last seen waiting. */
let member = '';
let seen;

/** Says while a choice waits for its fence, and renews the card when that changes. */
export function follow({ fencingChoices }, visible) {
  show($('#member-waits'), fencingChoices && notice(
    'A change of consent, or a revocation, is not fenced yet. Until then a service may still go by the earlier choice. Fence shows whom it waits for.'));
  const changed = seen !== undefined && seen !== fencingChoices;
  seen = fencingChoices;
  if (changed && visible) {
    reporting(draw)();
  }
}

export function open() {
  ({ member } = values(form));
  show($('#member'), member !== '' && faint('Looking…'));
  return draw();
}

async function draw() {
  const turn = ++newest;
  if (member === '') {
    return;
  }
  let report;
  try {
    report = await get('consent', { member, destinations: true });
  } finally {
    if (turn === newest) {
      show($('#member'), report && cards(member, report));
    }
  }
}

const card = (title, headings, items, cells) => h('div', { class: 'card' },
  h('h2', {}, title),
  items.length === 0 ? faint('None.') : table(headings, items, cells));

const verdict = (allowed) => (allowed ? pill('allowed') : pill('not allowed', 'bad'));

const cards = (member, { gaps, erased, standings, history, stores, destinations }) => [
  gaps.map(notice),
  card([`Member ${member} `, erased && pill('erased', 'bad')], ['Purpose', 'Now', 'By'], standings,
    ({ purpose, allowed, chosen }) => [purpose, verdict(allowed), chosen ? 'choice' : 'default']),
  card('History', ['Time', 'Choice', 'Recorded for', 'Audit id'], history.toReversed(),
    ({ millis, choice, by, auditId }) =>
      [time(new Date(Number(millis)).toISOString()), `${choice.action.toLowerCase()} ${choice.purpose}`, by, auditId]),
  card('Stores that name their members', ['Store', 'By'], Object.entries(stores).sort(), (entry) => entry),
  card('Destinations that may have had the data', ['Destination', 'Purposes', 'Now'], destinations,
    ({ name, purposes, allowed }) => [name, pills(purposes), verdict(allowed)]),
  faint('Whether they had it is unknown. Counts name no member, so these are all that got any data, whatever the id. Flows says what no count shows.'),
  asOfNow(),
];

form.addEventListener('submit', reporting(open));
