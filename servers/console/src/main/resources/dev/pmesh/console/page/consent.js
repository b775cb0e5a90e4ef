// One member's choices, their history, and where the member's data may be.

import { get } from './api.js';
import { $, asOfNow, faint, h, notice, pill, pills, reporting, show, table, time, values } from './dom.js';

const form = $('#consent-form');
let newest = 0;

export async function open() {
  const turn = ++newest;
  const { member } = values(form);
  show($('#member'), member !== '' && faint('Looking…'));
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
  asOfNow(),
];

form.addEventListener('submit', reporting(open));
