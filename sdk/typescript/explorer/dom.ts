// Every string reaches the page as a text node.
import type { Address, Header, Hex } from '../src/index.ts';
import { TREASURY_ADDRESS } from '../src/protocol/hashes.ts';

/** An element or text. */
export type Content = Node | string;

/** The segments of a URL fragment. */
export type Route = (string | number | bigint)[];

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
export const createHash = (hash: string) => createElement('span', 'hash', hash);

/** Returns a block's timestamp in UTC, to the second. */
export const formatTime = ({ timestampMs }: Header) => `${new Date(Number(timestampMs)).toISOString().slice(0, 19).replace('T', ' ')}\u00a0UTC`;
export const formatRoute = (route: Route) => `#/${route.map((segment) => encodeURIComponent(String(segment))).join('/')}`;

export const createLink = (route: Route, className: string, text: string) => Object.assign(createElement('a', className, text), { href: formatRoute(route) });
export const createBlockLink = (number: bigint) => createLink(['block', number], '', formatInteger(number));
export const createTransferLink = (id: Hex) => createLink(['transfer', id], 'hash', abbreviateHash(id));
export const createAccountLink = (address: Address, text = address === TREASURY_ADDRESS ? 'Treasury' : abbreviateHash(address)) => createLink(['account', address], 'hash', text);

/** Reports whether `element` has the keyboard's focus or a mouse pointer. On a touch screen, `:hover` outlasts the touch. */
export const isInUse = (element: HTMLElement) => element.matches(matchMedia('(hover: hover)').matches ? ':focus-within, :hover' : ':focus-within');

export function createRow(...cells: Content[]): HTMLTableRowElement {
  return createElement('tr', '', ...cells.map((cell) => createElement('td', '', cell)));
}

export function createFields(fields: Record<string, Content>): HTMLElement {
  return createElement('dl', '', ...Object.entries(fields).flatMap(([name, value]) => [createElement('dt', '', name), createElement('dd', '', value)]));
}

/** Shows a banner, in place of the previous one with the same `id`. */
export function showBanner(id: 'alarm' | 'rejection', title: string, detail: string): void {
  setContent(id, createElement('strong', '', title), ' ', createUntrustedText(detail));
  findElement(id).hidden = false;
}
