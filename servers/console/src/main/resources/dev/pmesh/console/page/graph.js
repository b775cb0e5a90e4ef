// Draws a flow map as SVG.

import { number, svg } from './dom.js';
import { columns } from './layout.js';

const BOX = { width: 132, height: 36 };
const ROW = 50;
const MIN = { width: 1400, height: 380, column: 185 };
const CLEARANCE = 4;
const LANES = 4;
const MAX_EDGES = 400;

export const nodeName = (node) => (node.folded ? `+${number(node.folded)} ${node.kind === 'unknown' ? 'other' : node.kind}s` : node.name);

/** Cuts out the middle, since the names of a series differ at their ends. */
const clip = (text, length) =>
  (text.length > length ? `${text.slice(0, Math.floor((length - 1) / 2))}…${text.slice(-Math.ceil((length - 1) / 2))}` : text);

/** The edges come most important first, and only the first few hundred are drawn. */
export function graph(nodes, edges, onPick) {
  const layers = columns(nodes, edges);
  const width = Math.max(MIN.width, layers.length * MIN.column);
  const height = Math.max(MIN.height, ...layers.map((layer) => layer.length * ROW));
  const points = [];
  layers.forEach((layer, column) =>
    layer.forEach((i, row) => {
      points[i] = { x: ((column + 0.5) * width) / layers.length, y: ((row + 0.5) * height) / layer.length };
    }));

  const drawn = edges.filter((edge) => edge.from !== edge.to).slice(0, MAX_EDGES).reverse();
  const grid = layers.map((layer) => layer.map((i) => points[i]));
  const gap = width / layers.length - BOX.width;
  const lines = drawn.map((edge) =>
    line(edge, nodes, course(points[edge.from], points[edge.to], grid, (edge.from + edge.to) % LANES), gap));
  const highlight = (i) =>
    drawn.forEach((edge, e) => lines[e].classList.toggle('dim', i !== null && edge.from !== i && edge.to !== i));
  return svg('svg', { viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': 'Map of flows; the table below lists them' },
    svg('defs', {}, ['allowed', 'blocked', 'observed', 'shadow'].map(arrow)),
    lines,
    nodes.map((node, i) =>
      box(node, points[i], {
        onmouseenter: () => highlight(i),
        onmouseleave: () => highlight(null),
        onclick: () => onPick(node),
      })));
}

const arrow = (tone) =>
  svg('marker', { id: `arrow-${tone}`, class: tone, markerUnits: 'userSpaceOnUse', markerWidth: 9, markerHeight: 9, refX: 8, refY: 4.5, orient: 'auto' },
    svg('path', { d: 'M0 0L9 4.5L0 9z' }));

function box(node, { x, y }, listeners) {
  const role = node.purposes.join(', ') || (node.folded || node.kind === 'unknown' ? '' : 'carrier');
  return svg('g', { class: `node ${node.kind} ${node.folded ? 'folded' : ''}`, transform: `translate(${x} ${y})`, ...listeners },
    svg('title', {}, `${nodeName(node)}\n${node.kind} ${role}`),
    svg('rect', { x: -BOX.width / 2, y: -BOX.height / 2, ...BOX, rx: node.kind === 'topic' ? 18 : 7 }),
    svg('text', { y: role ? -1 : 4, class: nodeName(node).length > 14 ? 'long' : '' }, clip(nodeName(node), 19)),
    svg('text', { y: 12, class: 'faint' }, clip(role, 24)));
}

/** The corners of a line from one box to another. It crosses each column between them in a gap. */
function course(from, to, grid, lane) {
  const side = Math.sign(to.x - from.x);
  // The two directions of a pair run side by side.
  const shift = side > 0 || (side === 0 && from.y < to.y) ? -5 : 5;
  const half = BOX.width / 2;
  const crossed = grid.filter(([{ x }]) => (x - from.x) * (x - to.x) < 0);
  return [
    { x: from.x + (side || 1) * half, y: from.y + shift },
    ...(side > 0 ? crossed : crossed.reverse()).flatMap((boxes) => {
      const { x } = boxes[0];
      const y = clearOf(boxes, from.y + ((to.y - from.y) * (x - from.x)) / (to.x - from.x), lane);
      return [{ x: x - side * half, y }, { x: x + side * half, y }];
    }),
    { x: to.x - (side || -1) * half, y: to.y + shift },
  ];
}

/** The nearest height at which a line misses a column's boxes. Lanes keep lines in one gap apart. */
function clearOf(boxes, y, lane) {
  const reach = BOX.height / 2 + CLEARANCE + 2 * lane;
  const hit = boxes.find((box) => Math.abs(box.y - y) < BOX.height / 2 + CLEARANCE);
  return hit ? hit.y + (y < hit.y ? -reach : reach) : y;
}

function line(edge, nodes, corners, gap) {
  const tone = edge.blocked > 0 ? 'blocked' : edge.observed > 0 ? 'observed' : edge.shadowBlocked > 0 ? 'shadow' : 'allowed';
  // Within a column an edge loops out to the right, and stays short of the next one.
  const control = (a, b) => (a.x === b.x ? a.x + Math.min(gap, 30 + Math.abs(b.y - a.y) / 8) : (a.x + b.x) / 2);
  const curves = corners.slice(1).map((b, i) => `C${control(corners[i], b)} ${corners[i].y} ${control(corners[i], b)} ${b.y} ${b.x} ${b.y}`);
  // The mark sits three quarters along the last curve, near the destination that the data did not reach.
  const [a, b] = corners.slice(-2);
  const mark = { x: (a.x + 36 * control(a, b) + 27 * b.x) / 64, y: (10 * a.y + 54 * b.y) / 64 };
  return svg('g', { class: `edge ${tone}` },
    svg('title', {}, `${nodeName(nodes[edge.from])} → ${nodeName(nodes[edge.to])}\n${number(edge.allowed)} allowed, ${number(edge.blocked)} blocked${edge.observed > 0 ? `, ${number(edge.observed)} only observed` : ''}`),
    svg('path', {
      d: `M${corners[0].x} ${corners[0].y}${curves.join('')}`,
      'stroke-width': (tone === 'allowed' ? 0.8 : 1.6) + Math.log10(1 + edge.allowed + edge.observed + edge.blocked) * 0.4,
      'marker-end': `url(#arrow-${tone})`,
    }),
    tone === 'blocked' && [svg('circle', { cx: mark.x, cy: mark.y, r: 7.5 }), svg('text', { x: mark.x, y: mark.y + 4 }, '×')]);
}
