// The HTTP API over a TestChain, as a `fetch` function. It builds a block when a request needs one, and opens no socket.
import { mock } from 'node:test';
import { decodeBase64, encodeBase64, type Hex } from '../../src/bytes.ts';
import { getElement } from '../../src/errors.ts';
import { LightClient, MemoryStorage, parseAddress, type ClientOptions } from '../../src/node.ts';
import { decode, encode, type Codec } from '../../src/protocol/codec.ts';
import { executeTransfer } from '../../src/protocol/execution.ts';
import { computeTransferId, deriveAddress } from '../../src/protocol/hashes.ts';
import { AccountProof, Certificate, EpochProof, InclusionList, Receipt, TransactionProof, Transfer } from '../../src/protocol/structures.ts';
import { involvesAccount } from '../../src/protocol/transfer.ts';
import { deriveTrieKey } from '../../src/protocol/trie.ts';
import { getTestAddress, TestChain, type EpochChange, type TestBlock } from './test-chain.ts';
import './virtual-clock.ts';

/** A request to one mock node. */
export interface MockRequest {
  path: string;
  query: URLSearchParams;
  /** The transfers of a POST. */
  transfers: Transfer[];
  /** The first of `transfers`. */
  transfer: Transfer | undefined;
  signal: AbortSignal | null | undefined;
}

/** Replaces a node's answers. Undefined selects the honest answer. */
export type Behavior = (request: MockRequest) => Response | Promise<Response> | undefined;

export const encodeField = <T>(codec: Codec<T>, value: T): string => encodeBase64(encode(codec, value));
export const buildRefusal = (status: number, code: string): Response => Response.json({ code, message: 'mock refusal' }, { status });

/** Accepts the connection and never answers. */
export const neverRespond: Behavior = ({ signal }) => new Promise((_, reject) => signal?.addEventListener('abort', () => reject(new Error('aborted'))));

/** Returns the body of POST /v1/transactions or of a history page. */
export function buildTransactionList(receipts: Receipt[], nextCursor?: string, firstNumber = 0, account?: { certificate: Certificate; proof: AccountProof }): Response {
  return Response.json({
    results: receipts.map(({ certificate, proof }) => ({ number: Number(certificate.header.number), proof: encodeField(TransactionProof, proof) })),
    certificates: [...receipts, ...(account ? [account] : [])].map(({ certificate }) => ({ number: Number(certificate.header.number), certificate: encodeField(Certificate, certificate) })),
    next_cursor: nextCursor,
    first_number: firstNumber,
    ...(account && { last_number: Number(account.certificate.header.number), account_proof: encodeField(AccountProof, account.proof) }),
  });
}

/** Opens a client that tries its endpoints in the order of their URLs. */
export function openClientInOrder(options: ClientOptions): Promise<LightClient> {
  const random = mock.method(Math, 'random', () => 0);
  const client = LightClient.open(options);
  random.mock.restore();
  return client;
}

export class MockNetwork {
  readonly testChain: TestChain;
  readonly blocks: TestBlock[];
  /** By host name: producer0, producer1, checker0 or checker1. */
  readonly behaviors: Record<string, Behavior | undefined> = {};
  /** Every transfer that a node has received, with repetitions. */
  readonly receivedTransfers: Transfer[] = [];
  /** The host name and path of every request. */
  readonly requestLog: string[] = [];
  /** From epoch 1 on. */
  readonly epochProofs: EpochProof[] = [];
  isHalted = false;
  private pendingTransfers: Transfer[] = [];
  private readonly listedSenders = new Set<Hex>();

  constructor(testChain = new TestChain()) {
    this.testChain = testChain;
    this.blocks = [testChain.genesisBlock];
  }

  get latestBlock(): TestBlock {
    return getElement(this.blocks, this.blocks.length - 1);
  }

  getBalance(accountIndex: number): bigint | undefined {
    return this.latestBlock.accounts.get(deriveTrieKey(getTestAddress(accountIndex)))?.balance;
  }

  /** Adds a block with every executable transfer among `transfers` and the pending ones. */
  addBlock(...transfers: Transfer[]): TestBlock {
    this.pendingTransfers = [...this.pendingTransfers, ...transfers].sort((left, right) => Number(left.nonce - right.nonce));
    if (this.isHalted) return this.latestBlock;
    const accounts = new Map(this.latestBlock.accounts);
    const selected = this.pendingTransfers.filter((transfer) => executeTransfer(accounts, transfer, BigInt(this.blocks.length)) !== 'skipped');
    this.blocks.push(this.testChain.buildBlock(this.latestBlock, selected));
    return this.latestBlock;
  }

  /** Adds the block that proves the next epoch. The first epoch begins with that block, and any other `lead` blocks after it. */
  addEpoch(change?: EpochChange, lead = 1): void {
    const record = this.testChain.addEpoch(BigInt(this.blocks.length + (this.epochProofs.length === 0 ? 0 : lead)), change);
    this.epochProofs.push({ certificate: this.addBlock().certificate, record });
  }

  setProducerBehavior(behavior: Behavior | undefined): void {
    this.behaviors.producer0 = this.behaviors.producer1 = behavior;
  }

  openClient(options: Partial<ClientOptions> = {}): Promise<LightClient> {
    const urls = { producerUrls: ['http://producer0.invalid', 'http://producer1.invalid'], checkerUrls: ['http://checker0.invalid', 'http://checker1.invalid'] };
    return openClientInOrder({ genesisHash: this.testChain.chain.id, ...urls, storage: new MemoryStorage(), fetch: this.fetch, ...options });
  }

  readonly fetch: typeof fetch = async (input, init) => {
    const { hostname, pathname: path, searchParams: query } = new URL(input as string);
    init?.signal?.throwIfAborted();
    const body = JSON.parse((init?.body ?? '{}') as string) as { transaction?: string; transactions?: string[] };
    const transfers = [body.transaction ?? body.transactions ?? []].flat().map((text) => decode(Transfer, decodeBase64(text)));
    this.receivedTransfers.push(...transfers);
    const request = { path, query, transfers, transfer: transfers[0], signal: init?.signal };
    const name = hostname.replace('.invalid', '');
    this.requestLog.push(name + path);
    return this.behaviors[name]?.(request) ?? this.answerHonestly(request, name.startsWith('checker'));
  };

  buildAccountAnswer(block: TestBlock, address: Hex): Response {
    return Response.json({ certificate: encodeField(Certificate, block.certificate), proof: encodeField(AccountProof, this.testChain.proveAccount(block, address)) });
  }

  listReceipts(isSelected?: (transfer: Transfer) => boolean): Receipt[] {
    return this.blocks.flatMap((block) => this.testChain.buildReceipts(block, isSelected));
  }

  answerHonestly({ path, query, transfer, transfers }: MockRequest, isChecker = false): Response {
    const [, , route, argument = '', subroute] = path.split('/');
    const { chain, genesisBytes } = this.testChain;
    const findReceipt = (id: Hex) => this.listReceipts((other) => computeTransferId(chain.id, other) === id)[0];
    if (route === 'genesis' && subroute) return this.buildAccountAnswer(this.testChain.genesisBlock, parseAddress(subroute));
    if (route === 'genesis') return new Response(Uint8Array.from(genesisBytes));
    if (route === 'epochs') {
      const proofs = this.epochProofs.slice(Number(query.get('from')) - 1);
      const page = proofs.slice(0, Number(query.get('limit')));
      return Response.json({ epochs: page.map((proof) => ({ proof: encodeField(EpochProof, proof) })), has_more: page.length < proofs.length });
    }
    if (route === 'certificates') {
      const block = argument === 'latest' ? this.addBlock() : this.blocks[Number(argument)];
      return block ? Response.json({ certificate: encodeField(Certificate, block.certificate) }) : buildRefusal(404, 'not_found');
    }
    if (route === 'inclusion-lists' && transfer) {
      if (this.isHalted) return buildRefusal(503, 'not_ready');
      this.pendingTransfers.push(transfer);
      this.listedSenders.add(deriveAddress(transfer.senderKey));
      return Response.json({ list: encodeField(InclusionList, this.testChain.confirmList(this.latestBlock.certificate.header.number, [transfer])) });
    }
    if (route === 'transactions' && transfer) {
      const findReceipts = () => transfers.flatMap((other) => findReceipt(computeTransferId(chain.id, other)) ?? []);
      if (findReceipts().length < transfers.length) this.addBlock(...transfers);
      const receipts = findReceipts();
      if (receipts.length > 0) return buildTransactionList(receipts);
      const isNonceUsed = (this.latestBlock.accounts.get(deriveTrieKey(deriveAddress(transfer.senderKey)))?.nonce ?? 0n) > transfer.nonce;
      if (!isNonceUsed && transfer.expiry < this.blocks.length) return buildRefusal(422, 'expired');
      return isNonceUsed ? buildRefusal(409, 'nonce_used') : Response.json({ results: [{ status: 'pending' }], certificates: [] }, { status: 202 });
    }
    if (route === 'transactions') {
      if (query.has('wait')) this.addBlock();
      const receipt = findReceipt(argument);
      if (receipt) return Response.json({ receipt: encodeField(Receipt, receipt) });
      return this.pendingTransfers.some((other) => computeTransferId(chain.id, other) === argument) ? Response.json({ status: 'pending' }) : buildRefusal(404, 'not_found');
    }
    const address = parseAddress(argument);
    if (isChecker && (subroute ?? !this.listedSenders.has(address))) return buildRefusal(404, 'not_found');
    if (!subroute) return this.buildAccountAnswer(this.latestBlock, address);
    return this.buildHistoryAnswer(address, query);
  }

  /** Returns a page of the history up to `block`, after `editReceipts` has changed that history. */
  buildHistoryAnswer(address: Hex, query: URLSearchParams, editReceipts = (receipts: Receipt[]) => receipts, block = this.latestBlock, firstNumber = 0): Response {
    const isInRange = ({ certificate: { header } }: Receipt) => header.number > Number(query.get('after')) && header.number >= firstNumber && header.number <= block.certificate.header.number;
    const receipts = editReceipts(this.listReceipts((other) => involvesAccount(other, address)).filter(isInRange).reverse());
    const start = Number(query.get('cursor'));
    const end = start + Number(query.get('limit'));
    const account = query.has('after') && start === 0 ? { certificate: block.certificate, proof: this.testChain.proveAccount(block, address) } : undefined;
    return buildTransactionList(receipts.slice(start, end), end < receipts.length ? String(end) : undefined, firstNumber, account);
  }
}
