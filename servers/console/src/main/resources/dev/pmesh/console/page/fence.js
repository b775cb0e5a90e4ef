// How far the newest policy has come across the fleet, and whom its fence waits for.

import { $, faint, h, notice, number, pill, show, table } from './dom.js';
import { canGrant, grantsLeases } from './health.js';

/** The status is polled for the header anyway, and draws this view too. */
export function open() {}

export function draw(status) {
  const fenced = status.fenced === status.version;
  const wardens = status.nodes.filter((node) => node.asWarden).map((node) => node.asWarden);
  const all = progress(wardens.filter(canGrant), status.version);
  const waitsForChoices = fenced && status.fencingChoices;
  const lagging = laggards(status);
  const behind = wardens.reduce((sum, warden) => sum + Number(warden.laggingTotal), 0);
  show($('#fence-view'),
    grantsLeases(status) &&
      h('div', { class: 'card' },
        h('h2', {}, headline(status, fenced)),
        status.fencingChoices && notice('A later change of consent, or a revocation, is not fenced yet.'),
        // Leases are counted by version, which says nothing of choices.
        !waitsForChoices && bar(all),
        faint(`${number(all.done)} of ${number(all.total)} leases hold version ${status.version} (an enforcer has two).
          ${fenced ? 'No enforcer can deliver what its rules forbid.' : `Version ${status.fenced} is the newest that is fenced.`}`)),
    lagging.length > 0 &&
      h('div', { class: 'card', id: 'waiting' },
        h('h2', {}, `Waiting for ${lagging[0].holder}${lagging.length > 1 ? ' and others' : ''}`),
        behind > 0 && faint(`${number(behind)} enforcer leases are behind.`),
        table(['Holder', 'Granted by', 'May still use', 'Expires in', ''], lagging, (lease) => [
          lease.holder,
          lease.grantor,
          `version ${lease.floor}`,
          `${(lease.expiresInMillis / 1000).toFixed(1)} s`,
          lease.connected ? pill('connected, but has not confirmed', 'warn') : pill('cut off', 'bad'),
        ])),
    h('div', { class: 'card' },
      h('h2', {}, 'Control nodes'),
      table(['Node', 'Address', 'Root', 'Cell', 'Clear for', 'Leases', 'Holding the newest', 'Audit'], status.nodes,
        (node) => nodeRow(node, status.version, waitsForChoices))));
}

function headline({ version, fencingChoices }, fenced) {
  if (!fenced) {
    return `Version ${version} is not fenced yet`;
  }
  return fencingChoices ? `Waiting to fence choices, under version ${version}` : `Version ${version} is fenced`;
}

/** Each holder once, enforcers first. A warden that only waits for an enforcer is not to blame. */
function laggards({ nodes }) {
  const granted = (role) =>
    nodes.flatMap((node) => (node[role]?.lagging ?? []).map((lease) => ({ ...lease, grantor: node.node.name })));
  const enforcers = granted('asWarden');
  const wardens = granted('asRoot').filter((warden) => !enforcers.some((lease) => lease.grantor === warden.holder));
  return [...new Map([...enforcers, ...wardens].map((lease) => [lease.incarnation, lease])).values()];
}

function nodeRow(node, version, waitsForChoices) {
  // A warden that cannot grant still has enforcers connected to it.
  const grants = canGrant(node.asWarden);
  const leases = progress(grants ? [node.asWarden] : [], version);
  const sound = canGrant(node.asWarden ?? node.asRoot);
  const clear = (node.asRoot ?? node.asWarden)?.clear;
  return [
    [node.node.name, ' ', !node.reachable && pill('unreachable', 'bad')],
    node.node.address,
    node.stalled ? pill('stalled', 'warn') : node.root && (node.root.leader ? 'leader' : node.root.phase.toLowerCase()),
    node.cell,
    clear && (clear < 0 ? pill('none yet', 'warn') : pill(`version ${clear}`, sound && clear === version ? 'good' : 'warn')),
    node.asWarden && (grants ? number(leases.total) : pill('none', 'bad')),
    leases.total > 0 && (waitsForChoices ? pill('choices are waiting', 'warn') : bar(leases)),
    node.audit && auditState(node.audit),
  ];
}

function auditState({ writable, caughtUp, repairLagMillis }) {
  if (!writable) {
    return pill('disk full or failing', 'bad');
  }
  return caughtUp ? `compared ${(repairLagMillis / 1000).toFixed(1)} s ago` : pill('catching up', 'warn');
}

function progress(wardens, version) {
  const counts = wardens.flatMap((warden) => Object.entries(warden.holders));
  const sum = (entries) => entries.reduce((total, [, count]) => total + Number(count), 0);
  return { total: sum(counts), done: sum(counts.filter(([held]) => Number(held) >= Number(version))) };
}

const bar = ({ done, total }) => h('progress', { value: done, max: Math.max(1, total) });
