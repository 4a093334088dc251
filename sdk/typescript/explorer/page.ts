// The explorer's entry point: it settles which genesis is trusted, then routes the worker's updates to the views.
import { matchHash } from '../src/bytes.ts';
import { describeError } from '../src/errors.ts';
import { setUnit } from './amounts.ts';
import { BlocksView } from './blocks-view.ts';
import { createBadge, createElement, createUntrustedText, findElement, findInput, formatInteger, handleSubmit, setContent, showBanner, type Tone } from './dom.ts';
import { startLookup } from './lookup-view.ts';
import type { ChainView, NodeClaims } from './messages.ts';
import { RecordsView } from './records-view.ts';
import { showWalletTerms, startWallet } from './wallet-view.ts';
import { callWorker, retryCall, watchUpdates, workerFailure } from './worker-client.ts';

const PIN_KEY = 'bucketchain/v1/explorer-pin';
const STATE_LABELS = { checking: 'Checking…', live: 'Live', behind: 'Old blocks, by this device’s clock', halted: 'Finality halted', unreachable: 'Node unreachable', wrong_chain: 'Another genesis', stopped: 'Stopped' };
const ROLE_LABELS = { producer: 'Producer', gateway: 'Gateway', checker: 'Checker' };

let networkState: keyof typeof STATE_LABELS | undefined;

/** `stopped` is permanent. */
function showNetworkState(state: keyof typeof STATE_LABELS): void {
  if (networkState === state || networkState === 'stopped') return;
  networkState = state;
  setContent('network-state', createBadge(state === 'live' ? 'good' : state === 'checking' ? 'neutral' : 'bad', STATE_LABELS[state]));
}

function showPinState(tone: Tone, state: string, note: string): void {
  setContent('pin-state', createBadge(tone, state));
  setContent('pin-note', note);
}

function startPinForm(pin: string | null): void {
  const input = findInput('genesis');
  input.value = pin ?? '';
  input.addEventListener('input', () => input.setCustomValidity(matchHash(input.value) ? '' : 'A genesis hash has 64 hexadecimal digits.'));
  if (pin === null) showPinState('warning', 'Not pinned', 'This hash is the node’s own claim. Pin the one that the network’s operators published.');
  findElement('unpin').hidden = pin === null;
  findElement('unpin').addEventListener('click', () => {
    localStorage.removeItem(PIN_KEY);
    location.reload();
  });
  handleSubmit('pin', () => {
    localStorage.setItem(PIN_KEY, matchHash(input.value) ?? '');
    location.reload();
  });
}

function startViews(role: NodeClaims['role']): void {
  const blocks = new BlocksView();
  const records = new RecordsView(role);
  watchUpdates((update) => {
    switch (update.kind) {
      case 'block':
        blocks.addBlock(update.block, update.checkerCount, update.verificationMs);
        records.setFinalNumber(update.block.header.number);
        break;
      case 'timing':
        blocks.setFinalityTime(update.number, update.finalityMs);
        break;
      case 'network':
        showNetworkState(update.state ?? 'checking');
        blocks.isLive = update.state === 'live';
        blocks.renderBlocks();
        records.renderRecords();
        break;
      case 'list':
        records.addList(update.list);
        break;
      case 'fraud':
        records.addFraud(update.fraud);
        break;
      case 'evidence':
        records.addEvidence(update.evidence);
        break;
      case 'records':
        records.setReadResult(update.field, update.error);
        break;
      case 'rejection':
        showBanner('rejection', 'This node sent data that does not verify. It is not shown.', update.message);
        break;
      case 'alarm':
        showBanner('alarm', 'Two final blocks conflict. Do not trust this chain.', update.message);
        showNetworkState('stopped');
        break;
    }
  });
  findElement('content').hidden = findElement('search').hidden = false;
  startLookup(role !== 'checker');
}

async function openChain(pin: string | null): Promise<{ chain: ChainView; role: NodeClaims['role'] }> {
  const { chainId, name, role } = await callWorker('getNodeClaims');
  setContent('node', `${ROLE_LABELS[role]} `, createUntrustedText(name));
  findInput('genesis').value ||= chainId;
  if (pin !== null && pin !== chainId) {
    showPinState('bad', 'Mismatch', 'Correct the pin, or use a node of the pinned network.');
    throw new Error(`The node serves genesis ${chainId}, which is not the pinned one.`);
  }
  return { chain: await callWorker('start', chainId, role !== 'checker'), role };
}

async function startPage(): Promise<void> {
  const pin = localStorage.getItem(PIN_KEY);
  startPinForm(pin);
  showNetworkState('checking');
  const epochCounts = createElement('span');
  watchUpdates((update) => {
    if (update.kind !== 'epoch') return;
    const { producerCount, checkerCount, bucketCount, unit } = update.epoch;
    epochCounts.textContent = ` · ${producerCount} producers · ${formatInteger(checkerCount)} checkers · ${bucketCount} buckets`;
    setUnit(unit);
    showWalletTerms(update.epoch);
  });
  const { chain, role } = await retryCall(() => openChain(pin), (message) => {
    showNetworkState('unreachable');
    showBanner('rejection', 'The genesis did not load. Retrying…', message);
  });
  findElement('rejection').hidden = true;
  if (pin !== null) {
    const showPinInput = () => (matchHash(findInput('genesis').value) === pin ? showPinState('good', 'Pinned', 'The chain data below is verified against your pin.') : showPinState('warning', 'Edited', 'This hash is not in use until you press Pin.'));
    findInput('genesis').addEventListener('input', showPinInput);
    showPinInput();
  }
  setContent('chain', createUntrustedText(chain.name), epochCounts);
  startViews(role);
  await startWallet(chain, role !== 'checker');
}

Promise.race([startPage(), workerFailure]).catch((error: unknown) => {
  setContent('chain', 'No trusted genesis');
  showBanner('alarm', 'No chain data is shown.', describeError(error));
  showNetworkState('stopped');
});
