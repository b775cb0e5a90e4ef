// Builds elements. Strings only ever become text nodes, so no name from the cluster can be markup.

const MAX_ROWS = 200;
const MAX_PILLS = 12;

export const $ = (selector) => document.querySelector(selector);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) {
      element.addEventListener(name.slice(2), value);
    } else {
      element.setAttribute(name, value);
    }
  }
  return show(element, children);
}

/** Replaces an element's children. Lists are flattened, and what is false or null is left out. */
export function show(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child !== false && child != null));
  return element;
}

export const h = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const number = (value) => Number(value).toLocaleString('en');

export const time = (iso) => `${iso.slice(0, 19).replace('T', ' ')} UTC`;

export const faint = (text) => h('p', { class: 'faint' }, text);

export const asOfNow = () => faint(`As of ${time(new Date().toISOString())}.`);

export const notice = (text) => h('p', { class: 'notice warn' }, text);

export const pill = (text, tone = '') => h('span', { class: `pill ${tone}` }, text);

export const link = (text, action) => h('button', { type: 'button', class: 'link', onclick: reporting(action) }, text);

export const pills = (names, tone) => [
  names.slice(0, MAX_PILLS).map((name) => pill(name, tone)),
  names.length > MAX_PILLS && `and ${number(names.length - MAX_PILLS)} more`,
];

export const fact = (name, value) => [h('dt', {}, name), h('dd', {}, value)];

export function table(headings, items, cells, maxRows = MAX_ROWS) {
  const body = h('tbody', {});
  const rest = h('p', { class: 'faint' });
  const showMore = () => {
    const shown = body.children.length;
    body.append(...items.slice(shown, shown + maxRows).map((item) => h('tr', {}, cells(item).map((cell) => h('td', {}, cell)))));
    const left = items.length - body.children.length;
    show(rest, left > 0 && [`${number(left)} more are not shown. `, link('Show more', showMore)]).hidden = left === 0;
  };
  showMore();
  return [h('table', {}, h('thead', {}, h('tr', {}, headings.map((text) => h('th', {}, text)))), body), !rest.hidden && rest];
}

export const values = (form) => Object.fromEntries([...new FormData(form)].map(([name, text]) => [name, text.trim()]));

/** Wraps an action so that its failure is shown, and its success clears the last one. */
export function reporting(action) {
  return async (event) => {
    if (event?.type === 'submit') {
      event.preventDefault();
    }
    try {
      await action(event);
      $('#problem').hidden = true;
    } catch (error) {
      show($('#problem'), error.message).hidden = false;
    }
  };
}

export const unreached = (wardens) =>
  Object.keys(wardens).length > 0 &&
  notice(`Incomplete: no answer from ${Object.entries(wardens).map(([name, why]) => `${name} (${why})`).join(', ')}.`);

/** What a set of flow counts may be missing. */
export const blindSpots = (coverage) => [
  unreached(coverage.unreached),
  coverage.gaps.length > 0 &&
    notice(`${number(coverage.gaps.length)} gaps in the counts, the first of ${coverage.gaps[0].service}
      from ${time(coverage.gaps[0].from)} to ${time(coverage.gaps[0].to)}.`),
  coverage.uncounted > 0 && notice(`${number(coverage.uncounted)} transfers had too many distinct flows to list.`),
  coverage.retainedFrom && notice(`Counts from before ${time(coverage.retainedFrom)} are past retention.`),
  coverage.olderEnforcers > 0 &&
    notice(`${number(coverage.olderEnforcers)} enforcers of an older release count no copies made inside SQL.`),
];
