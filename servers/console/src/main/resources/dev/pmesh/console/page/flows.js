// The live map of flows, and the same flows as a table.

import { get } from './api.js';
import { $, asOfNow, blindSpots, faint, h, link, notice, number, pill, pills, reporting, show, table, values } from './dom.js';
import { graph, nodeName } from './graph.js';

const STALE_MILLIS = 10000;

const form = $('#flows-form');
// The address has the filter, so that a reload or a bookmark keeps it.
for (const [name, value] of new URLSearchParams(location.search)) {
  if (form.elements.namedItem(name)) {
    form.elements.namedItem(name).value = value;
  }
}
let filter = values(form);

export async function open() {
  const asked = filter;
  // Counts that could not be renewed are no longer those of the span above them.
  const forget = () => asked === filter && clear();
  const late = setTimeout(forget, STALE_MILLIS);
  try {
    const map = await get('flows/map', asked);
    // An answer to an earlier filter may arrive late.
    if (asked === filter) {
      draw(map);
    }
  } catch (error) {
    forget();
    throw error;
  } finally {
    clearTimeout(late);
  }
}

function clear() {
  ['#flows-totals', '#flows-time', '#flows-gaps', '#map', '#edges', '#unseen'].forEach((part) => show($(part)));
}

function draw({ nodes, edges, refusals, coverage, unseen, hint }) {
  edges.sort((a, b) => b.blocked - a.blocked || b.observed - a.observed || b.shadowBlocked - a.shadowBlocked || b.allowed - a.allowed);
  const sum = (field) => edges.reduce((total, edge) => total + edge[field], 0);
  show($('#flows-totals'),
    total(sum('allowed'), 'allowed'),
    total(sum('blocked'), 'blocked', 'bad'),
    sum('observed') > 0 && total(sum('observed'), 'only observed', 'warn'),
    sum('shadowBlocked') > 0 && total(sum('shadowBlocked'), 'shadow would block', 'warn'),
    total(Object.values(refusals).reduce((a, b) => a + b, 0), 'refused, any category'),
    total(coverage.enforcers, 'enforcers'));
  show($('#flows-time'), asOfNow());
  show($('#flows-gaps'), hint && notice(`Is it misspelt? ${hint}.`), blindSpots(coverage));
  show($('#map'), edges.length > 0 ? graph(nodes, edges, pick) : faint('No such flow was reported in this time.'));
  show($('#unseen'), unseen.map((note) => faint(`Unknown: ${note}`)));
  $('#edges').hidden = edges.length === 0;
  show($('#edges'),
    table(['From', 'To', 'Allowed', 'Blocked', 'In allowed labels', 'In blocked labels'], edges, (edge) => [
      nodeName(nodes[edge.from]),
      nodeName(nodes[edge.to]),
      [number(edge.allowed), ' ', edge.observed > 0 && pill(`${number(edge.observed)} only observed`, 'warn'),
        edge.shadowBlocked > 0 && pill(`shadow blocks ${number(edge.shadowBlocked)}`, 'warn')],
      [number(edge.blocked), ' ', edge.shadowAllowed > 0 && pill(`shadow allows ${number(edge.shadowAllowed)}`, 'warn')],
      [pills(edge.categories), pills(edge.observedCategories.filter((name) => !edge.categories.includes(name)), 'warn')],
      pills(edge.blockedCategories, 'bad'),
    ]));
}

const total = (count, label, tone = '') => h('div', { class: tone }, h('b', {}, number(count)), label);

const refilter = reporting(() => {
  filter = values(form);
  history.replaceState(null, '', `?${new URLSearchParams(filter)}${location.hash}`);
  $('#inside').hidden = true;
  // An error must not stand above the answer to another filter.
  clear();
  return open();
});

function pick(node) {
  if (!node.folded) {
    return focus(node.name);
  }
  const more = node.folded - node.inside.length;
  const card = show($('#inside'),
    h('h2', {}, nodeName(node)),
    node.inside.map((name) => [link(name, () => focus(name)), ' ']),
    more > 0 && faint(`Find the other ${number(more)} under Around.`));
  card.hidden = false;
  card.scrollIntoView({ block: 'nearest' });
}

function focus(name) {
  form.elements.focus.value = form.elements.focus.value === name ? '' : name;
  refilter();
}

form.addEventListener('submit', refilter);
form.addEventListener('change', refilter);
// The event comes before the fields are cleared.
form.addEventListener('reset', () => setTimeout(refilter));
