// The panel that shows the route in the URL's fragment.
import { Backoff, sleep } from '../src/client/timers.ts';
import { describeError, getElement } from '../src/errors.ts';
import { createNote, createUntrustedText, findElement, findInput, formatRoute, handleSubmit, isInUse, setContent } from './dom.ts';
import { CHECKER_NOTE, loadRoute, type View } from './routes.ts';
import { CallError } from './worker-client.ts';

const PAGE_TITLE = document.title;
const POLL_INTERVAL_MS = 1000;

function describeFailure(error: unknown, isProducer: boolean): View {
  const cause = createNote(createUntrustedText(describeError(error)));
  if (!(error instanceof CallError)) return { title: 'Invalid query', content: [cause] };
  return { title: error.isRetryable ? 'No verified answer yet. Retrying…' : 'No verified answer', content: [isProducer ? '' : createNote(CHECKER_NOTE), cause], isProvisional: error.isRetryable };
}

/** Equal content keeps its focus and selection, and a live table keeps its rows while it has the focus or the pointer. */
function renderView({ title, content }: View): void {
  document.title = `${title} · ${PAGE_TITLE}`;
  if (findElement('lookup-title').textContent !== title) setContent('lookup-title', title);
  const [shownNodes, nodes] = [Array.from(findElement('lookup-result').childNodes), content.map((part) => (typeof part === 'string' ? new Text(part) : part))];
  if (shownNodes.length !== nodes.length) {
    setContent('lookup-result', ...nodes);
    return;
  }
  for (const [index, shown] of shownNodes.entries()) {
    const [node, isPaused] = [getElement(nodes, index), shown instanceof HTMLElement && shown.matches('.live') && isInUse(shown)];
    if (!isPaused && !shown.isEqualNode(node)) shown.replaceWith(node);
  }
}

/** Reports whether the view must be loaded again. A failed read keeps the view, which names its block. */
async function waitForChange(view: View, backoff: Backoff, signal: AbortSignal): Promise<boolean> {
  if (!view.isOutdated) return view.isProvisional === true && backoff.waitForRetry(signal);
  do {
    await sleep(POLL_INTERVAL_MS, signal);
    // A table that was paused may be free now.
    if (!signal.aborted) renderView(view);
  } while (!signal.aborted && !(await view.isOutdated().catch(() => false)));
  return !signal.aborted;
}

async function showRoute(isProducer: boolean, signal: AbortSignal): Promise<void> {
  const segments = location.hash.split('/').slice(1).filter(Boolean);
  findElement('lookup').hidden = segments.length === 0;
  document.title = PAGE_TITLE;
  if (segments.length === 0) return;
  renderView({ title: 'Verifying…', content: [] });
  findElement('lookup-title').focus();
  for (const backoff = new Backoff(); ; ) {
    const view = await Promise.resolve().then(() => loadRoute(segments.map(decodeURIComponent), isProducer)).catch((error: unknown) => describeFailure(error, isProducer));
    if (signal.aborted) return;
    if (Array.isArray(view)) location.replace(formatRoute(view));
    else renderView(view);
    if (Array.isArray(view) || !(await waitForChange(view, backoff, signal))) return;
  }
}

export function startLookup(isProducer: boolean): void {
  // A view loads after the navigation, so the browser would restore the position in other content.
  history.scrollRestoration = 'manual';
  let controller: AbortController | undefined;
  const showCurrentRoute = () => {
    controller?.abort();
    controller = new AbortController();
    void showRoute(isProducer, controller.signal);
  };
  addEventListener('hashchange', showCurrentRoute);
  handleSubmit('search', () => (location.hash = formatRoute(['search', findInput('query').value])));
  showCurrentRoute();
}
