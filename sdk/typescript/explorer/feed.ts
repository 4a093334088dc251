// Polls the node in the worker, and reports only what verifies. An event stream would hold one of the browser's six
// connections to the node in each tab, and a proxy can silence it.
import { readLatestBlock, verifyCertificateAnswer } from '../src/client/answers.ts';
import { decodeField, getArrayField, getField, type Endpoint } from '../src/client/endpoint.ts';
import { sleep } from '../src/client/timers.ts';
import { describeError, hasErrorCode } from '../src/errors.ts';
import { Evidence, FraudProof, getEpoch, InclusionList, verifyEvidence, verifyFraudProof, type FinalBlock, type LightClient } from '../src/index.ts';
import { VISIBLE_ROW_COUNT, type RecordField, type Update } from './messages.ts';

const BLOCK_POLL_INTERVAL_MS = 400;
const RECORD_POLL_INTERVAL_MS = 2000;
/** Slows the polling of a large record. */
const RECORD_BYTES_PER_MS = 50;
/** A latest block whose timestamp is older than this and than the halt timeout is not shown as live. */
const MAX_LIVE_AGE_MS = 60_000;
const MAX_PAGE_SIZE = 16 << 20;

export class Feed {
  private readonly client: LightClient;
  private readonly node: Endpoint;
  private readonly postUpdate: (update: Update) => void;
  /** The recent numbers that have been reported. */
  private readonly numbers = new Set<bigint>();

  constructor(client: LightClient, node: Endpoint, postUpdate: (update: Update) => void) {
    this.client = client;
    this.node = node;
    this.postUpdate = postUpdate;
  }

  /** Runs until the page closes. */
  async run(): Promise<never> {
    const { client } = this;
    void this.pollRecords('inclusion_lists', async (json) => ({ kind: 'list', list: await client.verifier.verifyInclusionList(decodeField(InclusionList, json, 'list'), this.node) }));
    void this.pollRecords('fraud_proofs', (json) => ({ kind: 'fraud', fraud: verifyFraudProof(client.chain, decodeField(FraudProof, json, 'proof')) }));
    void this.pollRecords('evidence', (json) => ({ kind: 'evidence', evidence: verifyEvidence(client.chain, decodeField(Evidence, json, 'evidence')) }));
    for (;;) {
      const error = await this.reportFailure(() => this.loadNewBlocks());
      this.postUpdate({ kind: 'network', state: !error ? this.getChainState() : hasErrorCode(error, 'wrong_chain') ? 'wrong_chain' : 'unreachable' });
      await sleep(BLOCK_POLL_INTERVAL_MS);
    }
  }

  /** A node that replays old blocks makes progress too. */
  private getChainState(): 'live' | 'halted' | 'behind' | undefined {
    const { liveness, latestHeader } = this.client;
    const state = liveness.getState();
    return state === 'live' && Date.now() - Number(latestHeader.timestampMs) > Math.max(MAX_LIVE_AGE_MS, liveness.haltTimeoutMs) ? 'behind' : state;
  }

  private async loadNewBlocks(): Promise<void> {
    const { verifier, liveness } = this.client;
    const latest = await readLatestBlock(verifier, this.node, 0n);
    const { number } = latest.header;
    liveness.observeHead(number);
    if (this.numbers.has(number)) return;
    this.reportBlock(latest);
    const visibleNumbers = Array.from({ length: VISIBLE_ROW_COUNT }, (_, index) => number - BigInt(index)).filter((other) => other >= 0n);
    for (const other of this.numbers) if (!visibleNumbers.includes(other)) this.numbers.delete(other);
    await Promise.all(visibleNumbers.filter((other) => other > 0n && !this.numbers.has(other)).map((other) =>
      this.reportFailure(async () => this.reportBlock(await verifyCertificateAnswer(verifier, await this.node.requestJson(`/v1/certificates/${other}`))))));
    await this.reportFailure(() => this.loadTimings(visibleNumbers.at(-1) ?? number));
  }

  private reportBlock({ hash, header, signerCount, buckets }: FinalBlock): void {
    this.numbers.add(header.number);
    this.postUpdate({ kind: 'block', block: { hash, header, signerCount, buckets }, checkerCount: getEpoch(this.client.chain, header.number).parameters.checkerCount, verificationMs: this.client.verifier.lastVerificationMs });
  }

  private async loadTimings(firstNumber: bigint): Promise<void> {
    for (const timings of getArrayField(await this.node.requestJson(`/v1/timings?from=${firstNumber}`), 'timings', 4096)) {
      const finalityMs = getField(getField(timings, 'stages_ms'), 'certificate');
      const claimedNumber = getField(timings, 'number');
      if (typeof finalityMs === 'number' && Number.isSafeInteger(claimedNumber)) this.postUpdate({ kind: 'timing', number: BigInt(claimedNumber as number), finalityMs });
    }
  }

  /** Reads the newest record of `field`, and a page of them whenever that has changed. */
  private async pollRecords(field: RecordField, verifyRecord: (json: unknown) => Update | Promise<Update>): Promise<never> {
    const readNewest = async (limit: number) => {
      const page = await this.node.requestJson(`/v1/${field.replace('_', '-')}?order=newest&limit=${limit}`, { maxSize: MAX_PAGE_SIZE, extraTimeoutMs: 30_000 });
      return getArrayField(page, field, VISIBLE_ROW_COUNT).map((json) => JSON.stringify(json));
    };
    let seenRecords: string[] = [];
    for (;;) {
      const error = await this.reportFailure(async () => {
        if ((await readNewest(1))[0] === seenRecords[0]) return;
        const records = await readNewest(VISIBLE_ROW_COUNT);
        // This fetches the epochs of those records.
        await this.loadNewBlocks();
        for (const record of records.filter((other) => !seenRecords.includes(other))) await this.reportFailure(() => sleep(0).then(() => verifyRecord(JSON.parse(record))).then(this.postUpdate));
        seenRecords = records;
      });
      this.postUpdate({ kind: 'records', field, error: error ? describeError(error) : undefined });
      await sleep(RECORD_POLL_INTERVAL_MS + (seenRecords[0]?.length ?? 0) / RECORD_BYTES_PER_MS);
    }
  }

  /** Returns the error of `operation`, if any. The network state reports an unreachable node, and the client's callback a conflict. */
  private reportFailure(operation: () => Promise<void>): Promise<unknown> {
    return operation().catch((error: unknown) => {
      if (!hasErrorCode(error, 'unavailable', 'conflict')) this.postUpdate({ kind: 'rejection', message: describeError(error) });
      return error;
    });
  }
}
