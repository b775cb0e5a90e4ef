// What would break if the destinations that only observe enforced, and what would cure it.

import { get } from './api.js';
import { $, asOfNow, fact, faint, h, notice, number, pill, pills, reporting, show, time, values } from './dom.js';

const form = $('#observed-form');
let named;
let newest = 0;

/** Names them above every view. */
export function name(observing) {
  if (String(observing) !== named) {
    named = String(observing);
    show($('#observing'), observing.length > 0 && notice(['These only observe, and block nothing: ', pills(observing, 'warn')]));
  }
}

export async function open() {
  const turn = ++newest;
  show($('#findings'), faint('Looking…'));
  const { version, observing, findings, doubts } =
    await get('observed', values(form)).finally(() => turn === newest && show($('#findings')));
  if (turn === newest) {
    show($('#findings'),
      doubts.map(notice),
      faint(observing.length === 0
        ? `Every destination enforces version ${version}.`
        : `Flows of this time that enforcing version ${version} would break: ${number(findings.length)}`),
      findings.map(card),
      asOfNow());
  }
}

const card = (finding) => h('div', { class: 'card' },
  h('h2', {}, `${finding.source} → ${finding.destination}: ${finding.reason} `, finding.untraced && pill('untraced', 'warn')),
  h('dl', {},
    finding.transfers > 0 && fact('Transfers', number(finding.transfers)),
    fact('Recorded', `${time(new Date(Number(finding.lastMillis)).toISOString())} by ${finding.services.join(', ')}, as ${finding.auditId}`),
    finding.entered.map(({ category, through }) => fact('Entered', [pill(category, 'bad'), `through ${through.join(', ')}`])),
    finding.lines.map(({ section, replaces, text }) => fact(replaces > 0 ? `For line ${replaces}` : `For ${section}`, h('code', {}, text))),
    finding.advice !== '' && fact('Advice', finding.advice)));

form.addEventListener('submit', reporting(open));
