// Every string reaches the page as a text node.
import { bytesToHex } from '../src/bytes.ts';
import { decodeText, type Hex } from '../src/index.ts';

/** An element or text. */
export type Content = Node | string;

/** The color of a badge. */
export type Tone = 'good' | 'warning' | 'bad' | 'neutral';

export function findElement(id: string): HTMLElement {
  const element = document.getElementById(id);
  if (!element) throw new Error(`index.html has no element with id ${id}`);
  return element;
}

export const findInput = (id: string) => findElement(id) as HTMLInputElement;

export function createElement<Tag extends keyof HTMLElementTagNameMap>(tag: Tag, className = '', ...children: Content[]): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function setContent(id: string, ...children: Content[]): void {
  findElement(id).replaceChildren(...children);
}

export function createButton(className: string, onClick: () => void, ...children: Content[]): HTMLButtonElement {
  const button = createElement('button', className, ...children);
  button.type = 'button';
  button.addEventListener('click', onClick);
  return button;
}

export function handleSubmit(id: string, onSubmit: () => unknown): void {
  findElement(id).addEventListener('submit', (event) => {
    event.preventDefault();
    onSubmit();
  });
}

export const createBadge = (tone: Tone, text: string) => createElement('span', `badge ${tone}`, text);
export const createNote = (...children: Content[]) => createElement('p', 'note', ...children);
export const formatInteger = (value: number | bigint) => (typeof value === 'number' ? Math.round(value) : value).toLocaleString('en-US');
export const abbreviateHash = (hash: Hex) => `${hash.slice(0, 8)}…${hash.slice(-4)}`;

/** Isolates untrusted text, so that direction overrides in it cannot reorder its neighbors. */
export const createUntrustedText = (text: string) => createElement('bdi', 'untrusted', text);
export const createMemo = (memo: Uint8Array) => createUntrustedText(decodeText(memo) ?? `0x${bytesToHex(memo)}`);

/** Returns a control that looks up a transaction ID or an address. */
export function createLookupLink(hash: Hex, text = abbreviateHash(hash)): HTMLElement {
  const button = createButton('link hash', () => {
    findInput('query').value = hash;
    (findElement('search') as HTMLFormElement).requestSubmit();
  }, text);
  button.title = hash;
  return button;
}

export function createRow(...cells: Content[]): HTMLTableRowElement {
  return createElement('tr', '', ...cells.map((cell) => createElement('td', '', cell)));
}

export function createTable(headings: string[], rows: HTMLTableRowElement[]): HTMLElement {
  const head = createElement('thead', '', createElement('tr', '', ...headings.map((heading) => createElement('th', '', heading))));
  return createElement('div', 'scroll', createElement('table', '', head, createElement('tbody', '', ...rows)));
}

export function createFields(fields: Record<string, Content>): HTMLElement {
  return createElement('dl', '', ...Object.entries(fields).flatMap(([name, value]) => [createElement('dt', '', name), createElement('dd', '', value)]));
}

/** Shows a banner, in place of the previous one with the same `id`. */
export function showBanner(id: 'alarm' | 'rejection', title: string, detail: string): void {
  setContent(id, createElement('strong', '', title), ' ', createUntrustedText(detail));
  findElement(id).hidden = false;
}
