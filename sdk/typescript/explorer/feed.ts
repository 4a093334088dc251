// Follows the node's event stream in the worker, and reports only what verifies.
import { decodeField, verifyCertificateAnswer } from '../src/client/answers.ts';
import { getArrayField, getField, type Endpoint } from '../src/client/endpoint.ts';
import { sleep } from '../src/client/timers.ts';
import { describeError, hasErrorCode } from '../src/errors.ts';
import { Evidence, FraudProof, InclusionList, verifyEvidence, verifyFraudProof, verifyInclusionList, type FinalBlock, type LightClient } from '../src/index.ts';
import type { BlockView, Update } from './messages.ts';

/** The records of each kind that are loaded on connection, and that may wait for verification. */
const BACKLOG_LENGTH = 12;
const MAX_PAGE_SIZE = 16 << 20;
const MONITOR_INTERVAL_MS = 3000;

/** Runs `verifyBlock` and returns its result with its duration. */
export async function measureBlock(verifyBlock: () => Promise<FinalBlock>): Promise<BlockView> {
  const startMs = performance.now();
  const { hash, header, signerCount, buckets } = await verifyBlock();
  return { hash, header, signerCount, buckets, verificationMs: performance.now() - startMs };
}

type EventName = 'certificate' | 'inclusion_list' | 'fraud_proof' | 'evidence';

export class Feed {
  private readonly client: LightClient;
  private readonly node: Endpoint;
  private readonly postUpdate: (update: Update) => void;
  /** Unverified JSON, oldest first. A slow device drops the oldest, and kinds take turns, so that no kind starves another. */
  private readonly queues: Record<EventName, unknown[]> = { certificate: [], inclusion_list: [], fraud_proof: [], evidence: [] };
  private isDraining = false;
  private events: EventSource | undefined;

  constructor(client: LightClient, node: Endpoint, postUpdate: (update: Update) => void) {
    this.client = client;
    this.node = node;
    this.postUpdate = postUpdate;
  }

  /** Runs until the page closes. */
  async run(): Promise<never> {
    for (;;) {
      // EventSource reconnects by itself, except after an error status.
      if (!this.events || this.events.readyState === EventSource.CLOSED) this.connect();
      await sleep(MONITOR_INTERVAL_MS);
      await this.reportFailure(async () => this.postUpdate({ kind: 'network', state: await this.client.getNetworkState() }));
    }
  }

  private connect(): void {
    this.events = new EventSource(`${this.node.url}/v1/events`);
    this.events.addEventListener('open', () => void this.reportFailure(() => this.loadBacklog()));
    for (const name of Object.keys(this.queues) as EventName[]) {
      this.events.addEventListener(name, ({ data }: MessageEvent<string>) => void this.reportFailure(() => this.enqueue(name, [JSON.parse(data)])));
    }
  }

  private async loadBacklog(): Promise<void> {
    const latest = await this.node.requestJson('/v1/certificates/latest');
    await this.enqueue('certificate', [latest]);
    const numbers = Array.from({ length: BACKLOG_LENGTH - 1 }, (_, index) => Number(getField(latest, 'number')) - BACKLOG_LENGTH + 1 + index).filter((number) => number > 0);
    const certificates = await Promise.allSettled(numbers.map((number) => this.node.requestJson(`/v1/certificates/${number}`)));
    void this.enqueue('certificate', certificates.flatMap((result) => (result.status === 'fulfilled' ? [result.value] : [])));
    for (const [name, route, field] of [['fraud_proof', 'fraud-proofs', 'fraud_proofs'], ['inclusion_list', 'inclusion-lists', 'inclusion_lists'], ['evidence', 'evidence', 'evidence']] as const) {
      const page = await this.node.requestJson(`/v1/${route}?order=newest&limit=${BACKLOG_LENGTH}`, { maxSize: MAX_PAGE_SIZE, extraTimeoutMs: 30_000 });
      void this.enqueue(name, getArrayField(page, field, BACKLOG_LENGTH).reverse());
    }
  }

  private async enqueue(name: EventName, records: unknown[]): Promise<void> {
    this.queues[name] = [...this.queues[name], ...records].slice(-BACKLOG_LENGTH);
    if (this.isDraining) return;
    this.isDraining = true;
    while (Object.values(this.queues).some(({ length }) => length > 0)) {
      for (const queueName of Object.keys(this.queues) as EventName[]) {
        const record = this.queues[queueName].pop();
        if (record !== undefined) await this.reportFailure(() => this.verifyRecord(queueName, record));
      }
      await sleep(0);
    }
    this.isDraining = false;
  }

  private async verifyRecord(name: EventName, json: unknown): Promise<void> {
    const { chain, verifier } = this.client;
    if (name === 'certificate') {
      const block = await measureBlock(() => verifyCertificateAnswer(verifier, json));
      this.postUpdate({ kind: 'block', block });
      void this.reportFailure(() => this.loadTimings(block.header.number));
    } else if (name === 'inclusion_list') {
      this.postUpdate({ kind: 'list', list: verifyInclusionList(chain, decodeField(InclusionList, json, 'list')) });
    } else if (name === 'fraud_proof') {
      this.postUpdate({ kind: 'fraud', fraud: verifyFraudProof(chain, decodeField(FraudProof, json, 'proof')) });
    } else {
      this.postUpdate({ kind: 'evidence', evidence: verifyEvidence(chain, decodeField(Evidence, json, 'evidence')) });
    }
  }

  /** A node may store a block's timings after its certificate, so the previous number is read again. */
  private async loadTimings(number: bigint): Promise<void> {
    for (const timings of getArrayField(await this.node.requestJson(`/v1/timings?from=${number > 0n ? number - 1n : 0n}`), 'timings', 4096)) {
      const finalityMs = getField(getField(timings, 'stages_ms'), 'certificate');
      const claimedNumber = getField(timings, 'number');
      if (typeof finalityMs === 'number' && Number.isSafeInteger(claimedNumber)) this.postUpdate({ kind: 'timing', number: BigInt(claimedNumber as number), finalityMs });
    }
  }

  /** The monitor reports an unreachable node, and the client's callback a conflict. */
  private async reportFailure(operation: () => Promise<void>): Promise<void> {
    try {
      await operation();
    } catch (error) {
      if (!hasErrorCode(error, 'unavailable', 'conflict')) this.postUpdate({ kind: 'rejection', message: describeError(error) });
    }
  }
}
