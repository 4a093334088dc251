// The explorer's worker. It talks only to the node that served the page.
import { parseHash } from '../src/bytes.ts';
import { verifyTransactionAnswer } from '../src/client/answers.ts';
import { Endpoint, EndpointError, getField, isEndpointFault } from '../src/client/endpoint.ts';
import { FailoverError } from '../src/client/failover.ts';
import { describeError, getElement, hasErrorCode, requireCondition } from '../src/errors.ts';
import { Block, createSigner, decode, decodeText, deriveAddress, deriveTestAccountSeed, encode, getEpoch, LightClient, parseAddress, verifyBlockBody, Wallet } from '../src/index.ts';
import { computeTransferId } from '../src/protocol/hashes.ts';
import { UnsignedTransfer } from '../src/protocol/structures.ts';
import { getUnit } from '../src/protocol/unit.ts';
import { Feed } from './feed.ts';
import { BUCKET_PAGE_LENGTH, type CallMessage, type Calls, type WorkerMessage } from './messages.ts';
import { WalletStorage } from './wallet-storage.ts';

const MAX_BLOCK_SIZE = 64 << 20;
const HISTORY_PAGE_LENGTH = 20;

/** A web page in place of an API answer comes from a proxy or a network's sign-in, so it counts as a lost connection. */
const fetchApi: typeof fetch = async (input, init) => {
  const response = await fetch(input, init);
  if (response.headers.get('Content-Type')?.startsWith('text/html')) throw new Error(`the answer is a web page with status ${response.status}`);
  return response;
};

const node = new Endpoint(new URL('.', location.href).href, 'the page URL', 5000, fetchApi);
/** Ends the wallet's current write. Its lock allows one at a time. */
let endWrite: ((error: string | undefined) => void) | undefined;
const storage = new WalletStorage((items) => new Promise((resolve, reject) => {
  endWrite = (error) => (error === undefined ? resolve() : reject(new Error(error)));
  sendMessage({ kind: 'items', items });
}));
let session: { client: LightClient; isProducer: boolean } | undefined;
let lastBody: { number: bigint; buckets: ReturnType<typeof verifyBlockBody> } | undefined;

/** Identifies the last EpochView that was sent. */
let reportedEpoch = '';

/** Precedes `message` with the epoch's values if they have changed. */
function sendMessage(message: WorkerMessage): void {
  if (session) {
    const { chain, latestHeader } = session.client;
    const { index, producers, parameters: { checkerCount, bucketCount } } = getEpoch(chain, latestHeader.number);
    const epoch = { producerCount: producers.length, checkerCount, bucketCount, minFee: chain.parameters.minFee, unit: getUnit(chain) };
    const key = `${index}/${chain.epochs.length}/${epoch.minFee}`;
    if (key !== reportedEpoch) postMessage({ kind: 'epoch', epoch } satisfies WorkerMessage);
    reportedEpoch = key;
  }
  postMessage(message);
}

function getSession() {
  requireCondition(session, 'unavailable', 'the genesis is not verified yet');
  return session;
}

const calls: Calls = {
  async getNodeClaims() {
    const status = await node.requestJson('/v1/status');
    const role = getField(status, 'role');
    return { chainId: parseHash(String(getField(status, 'chain_id')), 'chain_id'), name: String(getField(status, 'name')).slice(0, 64), role: role === 'checker' || role === 'gateway' ? role : 'producer' };
  },

  async start(genesisHash, isProducer) {
    const client = await LightClient.open({
      genesisHash,
      producerUrls: isProducer ? [node.url] : [],
      checkerUrls: isProducer ? [] : [node.url],
      storage,
      storagePrefix: `${genesisHash}/`,
      fetch: fetchApi,
      maxGenesisSize: 128 << 20,
      onConflict: ({ message }) => sendMessage({ kind: 'alarm', message }),
    });
    session = { client, isProducer };
    void new Feed(client, node, sendMessage).run();
    const { id, spec } = client.chain;
    return { id, name: decodeText(spec.name) ?? '', isTestNetwork: spec.testNetwork, accountCount: spec.accountCount };
  },

  async getBlock(number) {
    const { client } = getSession();
    return client.getBlock(number).catch((error: unknown) => {
      if (!(error instanceof FailoverError && error.isDenied)) throw error;
      requireCondition(number <= client.latestHeader.number, 'unavailable', `Block ${number} is not final yet.`);
      throw new Error(`This node does not keep block ${number}.`);
    });
  },

  async getBucket(number, bucket, firstIndex) {
    const { client } = getSession();
    const block = await client.getBlock(number);
    if (lastBody?.number !== number) {
      const body = decode(Block, await node.requestBytes(`/v1/blocks/${number}?format=binary`, { maxSize: MAX_BLOCK_SIZE, extraTimeoutMs: 30_000 }));
      lastBody = { number, buckets: verifyBlockBody(client.chain, block, body) };
    }
    const { descriptor, transactions } = getElement(lastBody.buckets, bucket);
    // A transfer's bytes alias the whole body, which postMessage would copy.
    const page = transactions.slice(firstIndex, firstIndex + BUCKET_PAGE_LENGTH).map(({ transfer, ...outcome }) => ({ ...outcome, transfer: decode(UnsignedTransfer, encode(UnsignedTransfer, transfer)) }));
    return { descriptor, transactions: page.map(({ transfer, result, paidFee }) => ({ id: computeTransferId(client.chain.id, transfer), sender: deriveAddress(transfer.senderKey), transfer, result, paidFee, block })) };
  },

  async getTransfer(id) {
    try {
      return (await verifyTransactionAnswer(getSession().client.verifier, await node.requestJson(`/v1/transactions/${id}`), id)) ?? 'pending';
    } catch (error) {
      if (error instanceof EndpointError && error.serverCode === 'not_found') return 'unknown';
      throw error;
    }
  },

  getClaims: (path) => node.requestJson(path, { maxSize: MAX_BLOCK_SIZE }),

  getAccount(address) {
    const { client, isProducer } = getSession();
    // The page names the block, and reports an old one itself. A checker proves only the senders that it listed, as of that block.
    return isProducer ? client.readLatestAccount(parseAddress(address)) : client.getAccount(address, { minNumber: 0n }).catch((error: unknown) => {
      throw error instanceof FailoverError && error.isDenied ? new Error('This node has no proof of that account.') : error;
    });
  },

  listPayments: (address, cursor) => getSession().client.listPayments(address, { cursor, limit: HISTORY_PAGE_LENGTH }).catch((error: unknown) => {
    throw cursor && error instanceof FailoverError && error.isDenied ? new Error(`The node refuses this page of payments: ${error.message}`) : error;
  }),

  async sendTestPayment(index, request, items) {
    storage.restoreItems(items);
    const wallet = new Wallet(getSession().client, createSigner(deriveTestAccountSeed(index)));
    return wallet.send(request, { timeoutMs: Infinity, onUpdate: (payment) => sendMessage({ kind: 'payment', payment }) }).catch(async (error: unknown) => {
      if (isEndpointFault(error) || (await wallet.getPayment(request.idempotencyKey))) throw error;
      return hasErrorCode(error, 'incomplete_history') ? 'This node does not keep the history that shows whether the payment was made before, so nothing was signed.' : describeError(error).replace(`payment ${JSON.stringify(request.idempotencyKey)}: `, '');
    });
  },

  confirmItems: (error) => endWrite?.(error),
};

addEventListener('message', ({ data: { callId, name, parameters } }: MessageEvent<CallMessage>) => {
  Promise.resolve().then(() => (calls[name] as (...values: unknown[]) => Promise<unknown>)(...parameters)).then(
    (value) => sendMessage({ kind: 'result', callId, value }),
    (error: unknown) => {
      if (error instanceof FailoverError ? error.hasInvalidAnswer : hasErrorCode(error, 'invalid_encoding', 'invalid_proof')) sendMessage({ kind: 'rejection', message: describeError(error) });
      sendMessage({ kind: 'result', callId, error: { message: describeError(error), isRetryable: isEndpointFault(error) } });
    },
  );
});
