// The content of each URL fragment: #/block/NUMBER, #/bucket/NUMBER/INDEX[/PAGE], #/account/ADDRESS[/CURSOR], #/transfer/ID, #/participation and #/search/TEXT.
import { matchHash, parseHash } from '../src/bytes.ts';
import { parseAddress } from '../src/index.ts';
import { TREASURY_ADDRESS } from '../src/protocol/hashes.ts';
import { formatAmount } from './amounts.ts';
import { createBucketCells, describeSigners } from './blocks-view.ts';
import { createParticipationTables, createTraceTable } from './claims-view.ts';
import { createBlockLink, createElement, createFields, createHash, createLink, createNote, formatInteger, formatTime, type Content, type Route } from './dom.ts';
import { parseInteger } from './input.ts';
import { BUCKET_PAGE_LENGTH } from './messages.ts';
import { createReceiptFields, createTransferTable } from './transfers-view.ts';
import { callWorker } from './worker-client.ts';

export const CHECKER_NOTE = 'This node is a checker. It holds no blocks or accounts, and proves only transfers that it listed and their senders. Open the explorer on a producer for the rest.';

const TREASURY_NOTE = 'The treasury. It holds the stakes, and receives every fee, which its rows do not show.';

/** A view is loaded again while it `isProvisional`, or once `isOutdated` says so. */
export interface View {
  title: string;
  content: Content[];
  isProvisional?: boolean;
  isOutdated?: () => Promise<boolean>;
}

const createPager = (...links: Content[]) => createElement('nav', 'pager', ...links);

async function loadBlock(number: bigint): Promise<View> {
  const block = await callWorker('getBlock', number);
  const { header } = block;
  const fields = createFields({ Hash: createHash(block.hash), Time: formatTime(header), Height: formatInteger(header.height), Transfers: formatInteger(header.transactionCount), 'State root': createHash(header.stateRoot) });
  const pager = createPager(number > 0n ? createLink(['block', number - 1n], '', 'Previous block') : '', createLink(['block', number + 1n], '', 'Next block'));
  return { title: `Block ${formatInteger(number)}`, content: [fields, createNote('Signers of each bucket. Open one for its transfers.'), createElement('div', 'buckets', ...createBucketCells(block)), pager] };
}

async function loadBucket(number: bigint, bucket: number, page: number, isProducer: boolean): Promise<View> {
  const title = `Bucket ${bucket} of block ${formatInteger(number)}`;
  const { buckets } = await callWorker('getBlock', number);
  const signers = buckets[bucket];
  if (!signers) throw new Error(`block ${number} has ${buckets.length} buckets, got bucket ${bucket}`);
  const fields = { Block: createBlockLink(number), Committee: describeSigners(signers) };
  if (!isProducer) return { title, content: [createFields(fields), createNote(CHECKER_NOTE)] };
  const { descriptor, transactions } = await callWorker('getBucket', number, bucket, (page - 1) * BUCKET_PAGE_LENGTH);
  const pageCount = Math.max(Math.ceil(descriptor.transactionCount / BUCKET_PAGE_LENGTH), 1);
  if (page < 1 || page > pageCount) throw new Error(`the page must be 1 to ${pageCount}, got ${page}`);
  const Payload = `${formatInteger(descriptor.transactionCount)} transfers, ${formatInteger(descriptor.payloadSize)} bytes with their state proof`;
  const createPageLink = (other: number, text: string) => (other >= 1 && other <= pageCount ? createLink(['bucket', number, bucket, other], '', text) : '');
  const createPageLinks = () => (pageCount > 1 ? createPager(createPageLink(page - 1, 'Previous page'), createNote(`Page ${page} of ${pageCount}`), createPageLink(page + 1, 'Next page')) : '');
  return { title, content: [createFields({ ...fields, Payload, 'State root': createHash(descriptor.stateRoot) }), createPageLinks(), createTransferTable(transactions), createPageLinks()] };
}

async function loadAccount(address: string, cursor: string | undefined, isProducer: boolean): Promise<View> {
  const { exists, balance, nonce, block, proof } = await callWorker('getAccount', address);
  const provenAt = `block ${formatInteger(block.header.number)}${proof.afterBucket ? `, after bucket ${proof.afterBucket.bucket}` : ''}, ${formatTime(block.header)}`;
  const isOutdated = () => callWorker('getAccount', address).then((latest) => latest.exists !== exists || latest.balance !== balance || latest.nonce !== nonce);
  if (!exists) return { title: 'Not found', isOutdated, content: [createNote(`No account has this address, as proven at ${provenAt}. The first payment to an address creates its account.`)] };
  const fields = createFields({ Address: createHash(address), ...(address === TREASURY_ADDRESS && { Name: TREASURY_NOTE }), Balance: formatAmount(balance), Nonce: String(nonce), 'Proven at': provenAt });
  if (!isProducer) return { title: 'Account', isOutdated, content: [fields, createNote('The balance may have changed since that block. ', CHECKER_NOTE)] };
  const { receipts, nextCursor, isTruncated, hasPredecessor, firstNumber } = await callWorker('listPayments', address, cursor);
  const retention = firstNumber === undefined ? 'does not say which blocks it keeps' : `keeps blocks from ${formatInteger(firstNumber)} on`;
  const pager = createPager(cursor ? createLink(['account', address], '', 'Newest payments') : '', nextCursor ? createLink(['account', address, nextCursor], '', 'Older payments') : '');
  return { title: 'Account', isOutdated, content: [fields, createTransferTable(receipts, address), isTruncated ? createNote(`Older payments may exist: ${hasPredecessor ? 'this chain continues an earlier one, and ' : ''}this node ${retention}.`) : '', pager] };
}

async function loadTransfer(id: string, isProducer: boolean): Promise<View> {
  const transfer = await callWorker('getTransfer', id);
  if (typeof transfer === 'object') {
    const trace = await callWorker('getClaims', `/v1/transactions/${id}/trace`).catch(() => undefined);
    return { title: 'Transfer', content: [createReceiptFields(transfer), ...createTraceTable(trace)], isProvisional: transfer.result === 'skipped' };
  }
  if (transfer === 'unknown' && !isProducer) return { title: 'Not stored here', content: [createFields({ ID: createHash(id) }), createNote(CHECKER_NOTE)] };
  const [title, note] = transfer === 'pending'
    ? ['Pending transfer', 'The node claims that this transfer waits for a block. The receipt appears here once it is final.']
    : ['Not found', 'The node shows no transfer with this ID. That is not a proof: it may be on its way, or older than the blocks that this node keeps.'];
  return { title, content: [createFields({ ID: createHash(id) }), createNote(note)], isProvisional: true };
}

/** 64 hexadecimal digits may be a transfer ID or an address. */
async function resolveQuery(query: string, isProducer: boolean): Promise<Route> {
  const compactQuery = query.replace(/\s/g, '').toLowerCase();
  const hash = matchHash(compactQuery);
  // A checker refuses to prove most accounts.
  const isAccount = (address: string) => callWorker('getAccount', address).then(({ exists }) => exists, (error: unknown) => {
    if (isProducer) throw error;
    return false;
  });
  if (hash) return (await callWorker('getTransfer', hash)) === 'unknown' && (await isAccount(hash)) ? ['account', parseAddress(hash)] : ['transfer', hash];
  if (compactQuery.startsWith('bkt')) return ['account', parseAddress(compactQuery, 'the address')];
  if (/^#?[\d,]{1,26}$/.test(compactQuery)) return ['block', parseInteger(query.replace('#', ''), 'the block number')];
  throw new Error('Enter a block number, an address that starts with bkt1, or the 64 hexadecimal digits of a transfer ID or an address.');
}

/** Returns the view of a route, or the route that replaces it. An error that is not a CallError means that the route is invalid. */
export async function loadRoute([kind, target = '', ...details]: string[], isProducer: boolean): Promise<View | Route> {
  switch (kind) {
    case 'block':
      return loadBlock(parseInteger(target, 'the block number'));
    case 'bucket':
      return loadBucket(parseInteger(target, 'the block number'), Number(parseInteger(details[0] ?? '', 'the bucket')), Number(parseInteger(details[1] ?? '1', 'the page')), isProducer);
    case 'account':
      return loadAccount(parseAddress(target, 'the address'), details[0], isProducer);
    case 'transfer':
      return loadTransfer(parseHash(target, 'the transfer ID'), isProducer);
    case 'participation':
      return { title: 'Participation', content: createParticipationTables(await callWorker('getClaims', '/v1/participation')), isProvisional: true };
    default:
      return resolveQuery(target, isProducer);
  }
}
