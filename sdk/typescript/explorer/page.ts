// The explorer's entry point: it settles which genesis is trusted, then routes the worker's updates to the views.
import { describeError } from '../src/errors.ts';
import type { NetworkState } from '../src/index.ts';
import { BlocksView } from './blocks-view.ts';
import { createBadge, createUntrustedText, findElement, findInput, formatInteger, handleSubmit, setContent, showBanner } from './dom.ts';
import { LookupView } from './lookup-view.ts';
import type { ChainView } from './messages.ts';
import { RecordsView } from './records-view.ts';
import { startWallet } from './wallet-view.ts';
import { callWorker, watchUpdates } from './worker-client.ts';

const PIN_KEY = 'bucketchain/v1/explorer-pin';

function showNetworkState(state: NetworkState | 'stopped'): void {
  setContent('network-state', createBadge(state === 'live' ? 'good' : 'bad', { live: 'Live', halted: 'Finality halted', unreachable: 'Node unreachable', stopped: 'Stopped' }[state]));
}

function showPin(pin: string | null): void {
  findInput('genesis').value = pin ?? '';
  setContent('pin-state', pin === null ? createBadge('warning', 'Not pinned') : createBadge('good', 'Pinned'));
  setContent('pin-note', pin === null ? 'This hash is the node’s own claim. Pin the one that the network’s operators published.' : 'The chain data below is verified against your pin.');
  findElement('unpin').hidden = pin === null;
  findElement('unpin').addEventListener('click', () => {
    localStorage.removeItem(PIN_KEY);
    location.reload();
  });
  handleSubmit('pin', () => {
    localStorage.setItem(PIN_KEY, findInput('genesis').value.toLowerCase());
    location.reload();
  });
}

function startViews(chain: ChainView, isProducer: boolean): void {
  const blocks: BlocksView = new BlocksView(chain, (block, bucket) => void lookup.showBucket(block, bucket));
  const lookup: LookupView = new LookupView(isProducer, blocks);
  const records = new RecordsView();
  let hasBlock = false;
  watchUpdates((update) => {
    switch (update.kind) {
      case 'block':
        blocks.addBlock(update.block);
        records.setFinalNumber(update.block.header.number);
        if (!hasBlock) showNetworkState('live');
        hasBlock = true;
        break;
      case 'timing':
        blocks.setFinalityTime(update.number, update.finalityMs);
        break;
      case 'network':
        showNetworkState(update.state);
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
}

async function startPage(): Promise<void> {
  const pin = localStorage.getItem(PIN_KEY);
  showPin(pin);
  const { chainId, name, isProducer } = await callWorker('getNodeClaims');
  setContent('node', `${isProducer ? 'Producer' : 'Checker'} `, createUntrustedText(name));
  findInput('genesis').value = pin ?? chainId;
  if (pin !== null && pin !== chainId) throw new Error(`The node serves genesis ${chainId}, which is not the pinned one.`);
  const chain = await callWorker('start', chainId, isProducer);
  const { checkerCount, bucketCount } = chain.parameters;
  setContent('chain', createUntrustedText(chain.name), ` · ${chain.producerCount} producers · ${formatInteger(checkerCount)} checkers · ${bucketCount} buckets`);
  startViews(chain, isProducer);
  await startWallet(chain, isProducer);
}

startPage().catch((error: unknown) => {
  showBanner('alarm', 'Nothing can be verified.', describeError(error));
  showNetworkState('stopped');
});
