// The explorer's worker. It talks only to the node that served the page.
import { parseHash } from '../src/bytes.ts';
import { Endpoint, getField } from '../src/client/endpoint.ts';
import { describeError, getElement, requireCondition } from '../src/errors.ts';
import { Block, createSigner, decode, decodeText, deriveAddress, deriveTestAccountSeed, LightClient, MemoryStorage, verifyBlockBody, Wallet } from '../src/index.ts';
import { computeTransferId } from '../src/protocol/hashes.ts';
import { Feed, measureBlock } from './feed.ts';
import type { CallMessage, Calls, WorkerMessage } from './messages.ts';

const MAX_BLOCK_SIZE = 64 << 20;
const HISTORY_PAGE_LENGTH = 8;

const node = new Endpoint(new URL('.', location.href).href, 5000, (input, init) => fetch(input, init));
const sendMessage = (message: WorkerMessage) => postMessage(message);
let session: { client: LightClient; isProducer: boolean } | undefined;
let lastBody: { number: bigint; buckets: ReturnType<typeof verifyBlockBody> } | undefined;
let lastWallet: { index: bigint; wallet: Wallet } | undefined;
let paymentCount = 0;

function getSession() {
  requireCondition(session, 'unavailable', 'the genesis is not verified yet');
  return session;
}

function getTestWallet(index: bigint): Wallet {
  if (lastWallet?.index !== index) lastWallet = { index, wallet: new Wallet(getSession().client, createSigner(deriveTestAccountSeed(index))) };
  return lastWallet.wallet;
}

const calls: Calls = {
  async getNodeClaims() {
    const status = await node.requestJson('/v1/status');
    return { chainId: parseHash(String(getField(status, 'chain_id')), 'chain_id'), name: String(getField(status, 'name')).slice(0, 64), isProducer: getField(status, 'role') === 'producer' };
  },

  async start(genesisHash, isProducer) {
    const client = await LightClient.open({
      genesisHash,
      producerUrls: isProducer ? [node.url] : [],
      checkerUrls: isProducer ? [] : [node.url],
      storage: new MemoryStorage(),
      maxGenesisSize: 128 << 20,
      onConflict: ({ message }) => sendMessage({ kind: 'alarm', message }),
    });
    session = { client, isProducer };
    void new Feed(client, node, sendMessage).run();
    const { id, spec, parameters } = client.chain;
    return { id, name: decodeText(spec.name) ?? '', isTestNetwork: spec.testNetwork, accountCount: spec.accountCount, producerCount: spec.producers.length, parameters };
  },

  getBlock: (number) => measureBlock(() => getSession().client.getBlock(number)),

  async getBucket(number, bucket) {
    const { client } = getSession();
    if (lastBody?.number !== number) {
      const body = decode(Block, await node.requestBytes(`/v1/blocks/${number}?format=binary`, { maxSize: MAX_BLOCK_SIZE, extraTimeoutMs: 30_000 }));
      lastBody = { number, buckets: verifyBlockBody(client.chain, await client.getBlock(number), body) };
    }
    const { descriptor, transactions } = getElement(lastBody.buckets, bucket);
    return {
      descriptor,
      transactions: transactions.map(({ transfer, result }) => ({ id: computeTransferId(client.chain.id, transfer), sender: deriveAddress(transfer.senderKey), transfer, result })),
    };
  },

  async lookUpHash(hash, cursor) {
    const { client, isProducer } = getSession();
    const receipt = cursor === undefined ? await client.getReceipt(hash) : undefined;
    if (receipt) return { receipt };
    // A checker proves only the senders that it listed, as of that block.
    if (!isProducer) return { account: await client.getAccount(hash, { minNumber: 0n }), receipts: [], nextCursor: undefined };
    return { account: await client.getAccount(hash), ...(await client.listPayments(hash, { cursor, limit: HISTORY_PAGE_LENGTH })) };
  },

  getTestAccount: (index) => getTestWallet(index).getAccount(),

  sendTestPayment(index, recipient, amount, memo) {
    return getTestWallet(index).send({ idempotencyKey: String(++paymentCount), recipient, amount, memo }, { onUpdate: (payment) => sendMessage({ kind: 'payment', payment }) });
  },
};

addEventListener('message', ({ data: { callId, name, parameters } }: MessageEvent<CallMessage>) => {
  Promise.resolve().then(() => (calls[name] as (...values: unknown[]) => Promise<unknown>)(...parameters)).then(
    (value) => sendMessage({ kind: 'result', callId, value }),
    (error: unknown) => sendMessage({ kind: 'result', callId, error: describeError(error) }),
  );
});
