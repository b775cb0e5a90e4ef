// What a candidate policy would change, and what each past version did.

import { get, post } from './api.js';
import { $, blindSpots, faint, h, link, notice, number, pills, reporting, show, table, time } from './dom.js';

const form = $('#policy-form');
const editor = form.elements.yaml;

/** The version that the editor's text began as. */
let base = { version: undefined, yaml: '' };
let drawnFor;
let newestOpening = 0;
let newestDiff = 0;
let previewed = false;

export const isBehind = (version) => drawnFor === undefined || Number(drawnFor) < Number(version);

/** What was typed and not applied, with the version that it began as. */
export const draft = () => editor.value !== base.yaml && { base, yaml: editor.value };

export function resume(saved) {
  ({ base, yaml: editor.value } = saved);
  numberLines();
}

function numberLines() {
  $('#lines').textContent = editor.value.split('\n').map((_, index) => index + 1).join('\n');
  followEditor();
}

function followEditor() {
  $('#lines').scrollTop = editor.scrollTop;
}

export async function open() {
  const turn = ++newestOpening;
  // The history is read second, so it reaches at least as far as the text, and is cut to it.
  const { info, yaml = '' } = await get('policy');
  const { versions } = await get('policy/history');
  if (turn !== newestOpening) {
    return;
  }
  const newest = { version: info?.version ?? '0', yaml };
  const upToNewest = versions.filter((entry) => entry.version <= Number(newest.version));
  show($('#history'),
    h('h2', {}, 'History'),
    table(['Version', 'Committed', 'By', 'Approved by', 'Comment'], upToNewest.reverse(), (entry) => [
      link(`version ${entry.version}`, () => past(entry.version)),
      time(entry.committed),
      entry.author,
      pills(entry.approvedBy),
      entry.comment,
    ]));
  if (newest.version !== drawnFor) {
    drawnFor = newest.version;
    dropPreview();
  }
  if (editor.value === base.yaml || editor.value === yaml.replace(/\r\n?/g, '\n')) {
    start(newest);
  } else if (newest.version !== base.version) {
    show($('#outdated'), notice([
      `Version ${newest.version} came after you began to edit, so this candidate would undo it. `,
      link('Drop your edits and start from it', () => start(newest)),
    ]));
  }
}

function start({ version, yaml }) {
  // The editor changes line ends, so its own value is what later ones are compared with.
  const before = editor.value;
  editor.value = yaml;
  base = { version, yaml: editor.value };
  numberLines();
  if (editor.value !== before) {
    dropPreview();
  }
  show($('#outdated'));
}

/** A preview holds for one text against one version. What a past version changed stays true. */
function dropPreview() {
  if (previewed) {
    previewed = false;
    newestDiff++;
    show($('#diff'), faint('Preview a candidate, or pick a version from the history.'));
  }
}

async function past(version) {
  const turn = ++newestDiff;
  const diff = await get('policy/diff', { version });
  if (turn === newestDiff) {
    previewed = false;
    show($('#diff'), h('h2', {}, `What version ${version} changed`), changes(diff)).firstChild.scrollIntoView({ block: 'center' });
  }
}

async function preview() {
  const turn = ++newestDiff;
  const since = form.elements.since.value.trim() || '1h';
  previewed = true;
  show($('#diff'), faint('No preview yet.'));
  const { replaces, diff, replay, copies } = await post('policy/diff', { yaml: editor.value }, { since });
  if (turn !== newestDiff) {
    return;
  }
  show($('#diff'),
    h('h2', {}, `The candidate, against version ${replaces}`),
    replay ? traffic(replay, since) : notice('The audit did not answer, so recent traffic was not replayed.'),
    copies ? earlier(copies) : notice('The roots did not say which stores may hold earlier copies.'),
    changes(diff));
}

const part = (title, headings, items, cells) => items.length > 0 && [h('h3', {}, title), table(headings, items, cells)];

function traffic({ transfers, broken, opened, relabelled, downstream, unjudged, coverage }, since) {
  const headings = ['From', 'To', 'Transfers', 'Rule'];
  const cells = ({ flow, reason }) => [flow.source, flow.destination, number(flow.count), reason];
  const count = broken.reduce((sum, { flow }) => sum + flow.count, 0);
  return [
    h('p', { class: `notice ${count > 0 || downstream.length > 0 ? 'bad' : transfers > 0 ? 'good' : 'warn'}` },
      `It would block ${number(count)} more of the ${number(transfers)} transfers ${/^\d+[smhd]$/.test(since) ? 'of the last' : 'since'} ${since}.`,
      transfers === 0 && ' With none to try it on, that says nothing. Choose a longer time.',
      downstream.length > 0 && ' Stricter labels may stop others further on.'),
    unjudged.map((gap) => h('p', { class: 'notice' }, gap)),
    blindSpots(coverage),
    part('Live traffic that would break', headings, broken, cells),
    part('Traffic further on that may break', headings, downstream, cells),
    part('Traffic that would get a stricter label', headings, relabelled, cells),
    part('Blocked traffic that would pass', headings, opened, cells),
  ];
}

function earlier({ open, stores, gaps, memory }) {
  const some = (names) => (names.length > 20 ? [...names.slice(0, 20), `and ${number(names.length - 20)} more`] : names);
  return [
    open > 0 && h('p', { class: 'notice bad' },
      `It cannot be applied until each open store is labelled in sources or waived by its owner. Open: ${number(open)}.`),
    part('Stores that may hold earlier copies', ['Stores', 'Open', 'Labelled', 'Waived', 'Why'], stores.slice(0, 200), (entry) => [
      pills(some(entry.names)),
      pills(entry.open, 'bad'),
      pills(entry.labelled, 'good'),
      pills(entry.waived),
      entry.path.join(' → ') || `Allowed during a gap: ${some(gaps).join('; ')}`,
    ]),
    stores.length > 200 && faint(`${number(stores.length - 200)} more; pmesh policy diff --json lists all.`),
    part('Services that must restart under it', ['Services', 'Open', 'Waived'], memory, (entry) => [
      pills(some(entry.names)),
      pills(entry.open, 'bad'),
      pills(entry.waived),
    ]),
  ];
}

function changes({ gained, lost, edits, approvals }) {
  const flows = (tone) => (group) => [pills(group.categories, tone), pills(group.destinations)];
  return [
    edits.length === 0 && faint('No rule differs.'),
    part('Flows lost', ['Categories', 'Destinations'], lost, flows('bad')),
    part('Flows gained', ['Categories', 'Destinations'], gained, flows('good')),
    part('Needs approval', ['Owner', 'For'], Object.entries(approvals),
      ([owner, reasons]) => [owner, reasons.map((reason) => h('div', {}, reason))]),
    part('Rules', ['Rule', 'Change'], edits, ({ rule, before, after }) => [
      rule,
      [before != null && h('del', { class: 'code' }, `− ${before}`), after != null && h('ins', { class: 'code' }, `+ ${after}`)],
    ]),
  ];
}

form.addEventListener('submit', reporting(preview));
form.addEventListener('input', dropPreview);
editor.addEventListener('input', () => ($('#problem').hidden = true));
editor.addEventListener('input', numberLines);
editor.addEventListener('scroll', followEditor);
