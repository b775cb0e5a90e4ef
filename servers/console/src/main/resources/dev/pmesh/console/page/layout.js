// Puts the nodes of a flow map in columns, from where requests enter to where data ends.

const MAX_ROWS = 12;
const SWEEPS = 6;

/** Returns columns of node numbers. Counts do not enter into it, so the map holds still. */
export function columns(nodes, edges) {
  const neighbours = nodes.map(() => new Set());
  for (const { from, to } of edges.filter((edge) => edge.from !== edge.to)) {
    neighbours[from].add(to);
    neighbours[to].add(from);
  }
  const byName = [...nodes.keys()].sort((a, b) => nodes[a].name.localeCompare(nodes[b].name));
  const depth = depths(nodes, byName, neighbours, edges);
  const layers = [...new Set(depth)].sort((a, b) => a - b).map((level) => byName.filter((i) => depth[i] === level));
  untangle(layers, neighbours);
  return layers.flatMap(split);
}

/** Replies and reads run against the calls, so distance ignores direction. Entries come first, sinks last. */
function depths(nodes, byName, neighbours, edges) {
  const targets = new Set(edges.map((edge) => edge.to));
  const isEntry = (node, i) => node.kind === 'unknown' && !targets.has(i);
  const depth = nodes.map((node, i) => (node.kind === 'sink' ? nodes.length : isEntry(node, i) ? -1 : undefined));
  const rank = (i) =>
    (nodes[i].kind === 'service' ? 1e6 : 0) +
    (nodes[i].purposes.length === 0 && !nodes[i].folded ? 1e3 : 0) +
    (targets.has(i) ? 0 : 0.5) +
    neighbours[i].size;
  for (const start of [...byName].sort((a, b) => rank(b) - rank(a))) {
    if (depth[start] !== undefined) {
      continue;
    }
    depth[start] = 0;
    const queue = [start];
    for (const i of queue) {
      for (const next of neighbours[i]) {
        if (depth[next] === undefined) {
          depth[next] = depth[i] + 1;
          queue.push(next);
        }
      }
    }
  }
  return depth;
}

/** Moves each node towards the mean height of its neighbours. */
function untangle(layers, neighbours) {
  const height = [];
  const measure = (layer) => layer.forEach((i, row) => (height[i] = (row + 0.5) / layer.length));
  const pull = (i) => [...neighbours[i]].reduce((sum, j) => sum + height[j], height[i]) / (neighbours[i].size + 1);
  layers.forEach(measure);
  for (let sweep = 0; sweep < SWEEPS; sweep++) {
    layers.forEach((layer) => measure(layer.sort((a, b) => pull(a) - pull(b))));
  }
}

function split(layer) {
  const parts = Math.ceil(layer.length / MAX_ROWS);
  return Array.from({ length: parts }, (_, part) => layer.filter((_, row) => row % parts === part));
}
