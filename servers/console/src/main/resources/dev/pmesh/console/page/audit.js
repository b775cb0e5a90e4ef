// Searches the audit, explains one record, and downloads an export.

import { get, request } from './api.js';
import { $, fact, faint, h, link, notice, pill, pills, reporting, show, table, time, unreached, values } from './dom.js';

/** A page holds whole milliseconds, which in a storm are thousands of records. */
const MAX_ROWS = 1000;

const form = $('#audit-form');
const exports = form.querySelectorAll('[data-format]');

/** The search on screen, with ages turned into times, which is what an export holds. */
let shown;
let newest = 0;

function showing(search, ...content) {
  shown = search;
  exports.forEach((button) => (button.disabled = !search));
  show($('#records'), content).hidden = content.length === 0;
}

/** Clears the last answer, so that no error stands above it, and drops this one if it is overtaken. */
async function ask(path, query) {
  const turn = ++newest;
  showing(null, faint('Searching…'));
  $('#why').hidden = true;
  const answer = await get(path, query).finally(() => turn === newest && showing(null));
  return turn === newest && answer;
}

export async function open() {
  const { id, ...filter } = values(form);
  if (!id) {
    return search(filter);
  }
  const why = await ask('audit/why', { id });
  if (why) {
    explain(why);
    showing({ id });
  }
}

/** `ends` has the end of each page that was turned to, the one to show last. */
async function search(filter, ends = []) {
  const first = ends.length === 0;
  const page = await ask('audit', { ...filter, until: ends.at(-1) ?? filter.until });
  if (!page) {
    return;
  }
  const whole = first ? { ...filter, since: page.since ?? '', until: page.until } : filter;
  showing(whole,
    unreached(page.unreached),
    faint(`From ${whole.since ? time(whole.since) : 'the start'} until ${time(whole.until)}. An export has every match in this time.`),
    page.hint && notice(`Is it misspelt? ${page.hint}.`),
    page.records.length === 0
      ? faint(page.older ? 'No match so far.' : 'No record matches.')
      : table(['Time', 'Id', 'Kind', 'From', 'To', 'Label', 'Reference'], page.records, row, MAX_ROWS),
    h('p', {},
      !first && [link('Newer records', () => search(whole, ends.slice(0, -1))), ' '],
      page.older && link('Older records', () => search(whole, [...ends, page.older]))));
}

const label = (record) => [
  record.categories ? pills(record.categories) : record.kind !== 'consent' && pill('no valid label', 'bad'),
  record.purposes && `for ${record.purposes.join(', ') || 'no purpose'}`,
];

const row = (record) => [
  time(record.time),
  h('span', { class: 'code' }, link(record.id, async () => explain(await get('audit/why', { id: record.id })))),
  pill(record.kind, record.kind === 'block' ? 'bad' : 'warn'),
  record.source,
  record.destination,
  label(record),
  h('span', { class: 'code' }, record.reference),
];

function explain({ record, reason, ruleText, line, owner, entered }) {
  const card = show($('#why'),
    h('h2', {}, `${record.source} → ${record.destination}: ${reason}`),
    h('dl', {},
      fact('Rule', h('code', {}, record.rule, ruleText && `: ${ruleText}`)),
      fact('Policy', `version ${record.policyVersion}${line > 0 ? `, line ${line}` : ''}`),
      owner !== '' && fact('Owner', owner),
      fact('Label', label(record)),
      entered.map(({ category, through }) =>
        fact('Entered', [pill(category, 'bad'), through ? `through ${through}` : 'at a place not recorded'])),
      fact('Trail', record.trail.map((step) => step.origin).join(' → ')),
      fact('Recorded', `${time(record.time)} by ${record.service}, as ${record.id}`),
      fact('Reference', h('code', {}, record.reference))));
  card.hidden = false;
  card.scrollIntoView({ block: 'nearest' });
}

async function download(format) {
  const response = await request('GET', 'audit/export', { query: { ...shown, format } });
  const href = URL.createObjectURL(await response.blob());
  h('a', { href, download: `audit.${format}` }).click();
  URL.revokeObjectURL(href);
}

form.addEventListener('submit', reporting(open));
for (const button of exports) {
  button.addEventListener('click', reporting(() => download(button.dataset.format)));
}
