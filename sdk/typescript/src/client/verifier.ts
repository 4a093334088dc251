import { bytesToHex, equalBytes, type Hex } from '../bytes.ts';
import { BucketchainError, hasErrorCode, requireCondition } from '../errors.ts';
import { verifyCertificate, type FinalBlock } from '../protocol/certificate.ts';
import { buildGenesisCertificate, getEpoch, getLatestEpoch, getListEpoch, type Chain } from '../protocol/chain.ts';
import { encode, optional, struct, type Decoded } from '../protocol/codec.ts';
import { hashHeader } from '../protocol/hashes.ts';
import { verifyInclusionList, type VerifiedInclusionList } from '../protocol/lists.ts';
import { Certificate, type Header, type InclusionList } from '../protocol/structures.ts';
import { isEndpointFault, type Endpoint, type RequestOptions } from './endpoint.ts';
import type { EpochTracker } from './epoch-tracker.ts';
import type { StoredValue } from './storage.ts';

/** The count of recently used certificates that are not verified again and that are compared with each new one. */
const CACHE_SIZE = 256;

/** What a client must remember across restarts. */
export const Checkpoint = struct({ latest: Certificate, conflict: optional(struct({ first: Certificate, second: Certificate })) });
export type Checkpoint = Decoded<typeof Checkpoint>;

/** Two valid certificates that cannot belong to one chain. More than a third of the stake signed both, so nothing is trustworthy. */
export class ConflictError extends BucketchainError {
  /** The encoded certificates, as evidence. */
  readonly certificates: [Uint8Array, Uint8Array];

  constructor(first: Certificate, second: Certificate) {
    const describeBlock = ({ header }: Certificate) => `number ${header.number} with hash ${hashHeader(header)}`;
    super('conflict', `conflicting final blocks: ${describeBlock(first)}, and ${describeBlock(second)}`);
    this.certificates = [encode(Certificate, first), encode(Certificate, second)];
  }
}

/** Reports whether two headers alone prove that they are not in one chain. */
export function areConflicting(first: Header, second: Header): boolean {
  const [lower, higher] = first.number <= second.number ? [first, second] : [second, first];
  const distance = higher.number - lower.number;
  if (distance === 0n) return hashHeader(lower) !== hashHeader(higher);
  // Each number takes at least one height.
  return (distance === 1n && higher.parentHash !== hashHeader(lower)) || higher.height - lower.height < distance;
}

/** Verifies certificates, and remembers the latest final block and any conflict. */
export class Verifier {
  /** How long the last new certificate took to verify. */
  lastVerificationMs = 0;
  private readonly epochs: EpochTracker;
  private checkpoint: Checkpoint;
  private savedCheckpoint: Checkpoint;
  private readonly stored: StoredValue<Checkpoint>;
  private readonly onConflict: ((conflict: ConflictError) => void) | undefined;
  /** By signature, least recently used first. Hashing a certificate would take an interpreter 2 ms. */
  private readonly blocks = new Map<Hex, FinalBlock>();

  /** `checkpoint` is the content of `stored`. */
  constructor(epochs: EpochTracker, stored: StoredValue<Checkpoint>, checkpoint: Checkpoint, onConflict?: (conflict: ConflictError) => void) {
    this.epochs = epochs;
    this.stored = stored;
    this.checkpoint = this.savedCheckpoint = checkpoint;
    this.onConflict = onConflict;
  }

  /** The chain with the epochs proved so far. Its `parameters` are those of the next block, with a `minFee` that an announced epoch accepts too. */
  get chain(): Chain {
    const { chain } = this.epochs;
    const { parameters } = getEpoch(chain, this.latestHeader.number + 1n);
    return parameters === chain.parameters ? chain : { ...chain, parameters: { ...parameters, minFee: parameters.minFee > chain.parameters.minFee ? parameters.minFee : chain.parameters.minFee } };
  }

  /** The final header with the highest number that this storage has seen. */
  get latestHeader(): Header {
    return this.checkpoint.latest.header;
  }

  /** Throws the ConflictError if there has been one, also before a restart. */
  checkConflict(): void {
    const { conflict } = this.checkpoint;
    if (conflict) throw new ConflictError(conflict.first, conflict.second);
  }

  /** Verifies `certificate`. A higher number is durable before this resolves, so no result that the app saw is forgotten. */
  async verifyCertificate(certificate: Certificate, options: RequestOptions = {}): Promise<FinalBlock> {
    if (this.checkpoint.conflict) await this.synchronize();
    const { chainId } = certificate.header;
    requireCondition(chainId === this.chain.id, 'wrong_chain', `the certificate is of chain ${chainId}, and the pinned genesisHash is ${this.chain.id}`);
    if (certificate.header.version === 3 || this.latestHeader.version === 3) {
      await this.requireLatestEpoch(options);
      await this.epochs.fetchEpochOf(certificate.header, options);
    }
    const [key, startMs] = [bytesToHex(certificate.signature), performance.now()];
    const cached = this.blocks.get(key);
    const block = cached && equalBytes(encode(Certificate, cached.certificate), encode(Certificate, certificate)) ? cached : verifyCertificate(this.chain, certificate);
    this.blocks.delete(key);
    if (block !== cached) {
      this.lastVerificationMs = performance.now() - startMs;
      this.mergeCertificate(certificate);
    }
    this.blocks.set(key, block);
    if (this.blocks.size > CACHE_SIZE) this.blocks.delete(this.blocks.keys().next().value ?? key);
    await this.synchronize();
    return block;
  }

  /** Verifies a list that `endpoint` has served. A list does not name its epoch, so one that fails in the latest is tried again with that endpoint's later epochs. */
  async verifyInclusionList(list: InclusionList, endpoint: Endpoint, signal?: AbortSignal): Promise<VerifiedInclusionList> {
    await this.requireLatestEpoch({ signal });
    const { chain } = this.epochs;
    try {
      return verifyInclusionList(chain, list);
    } catch (error) {
      if (!hasErrorCode(error, 'invalid_proof') || getListEpoch(chain, list.anchor) !== getLatestEpoch(chain)) throw error;
      await this.epochs.fetchEpochs(endpoint, { signal }).catch((fetchError: unknown) => {
        if (!isEndpointFault(fetchError)) throw fetchError;
      });
      if (this.epochs.chain === chain) throw error;
      return verifyInclusionList(this.epochs.chain, list);
    }
  }

  /** Tries to add the epoch that the latest block announces, whose parameters a new transfer may meet. */
  fetchAnnouncedEpoch(signal: AbortSignal): Promise<void> {
    return this.epochs.fetchAnnouncedEpoch(this.latestHeader, signal);
  }

  /** Merges the latest block and any conflict with those that other clients have stored, and throws the ConflictError if there is one. */
  async synchronize(): Promise<void> {
    await this.saveCheckpoint();
    this.checkConflict();
  }

  /** Returns the highest number that any client on this storage has verified. It throws `invalid_storage` if one has moved to a successor. */
  async readStoredNumber(): Promise<bigint> {
    return ((await this.readCheckpoint()) ?? this.checkpoint).latest.header.number;
  }

  /** Epochs that the storage has lost must lead to the latest block again. Otherwise keys that have left the pool could certify a later one. */
  private async requireLatestEpoch(options: RequestOptions): Promise<void> {
    const header = this.latestHeader;
    if (header.version !== 3) return;
    await this.epochs.fetchEpochOf(header, options);
    requireCondition(getEpoch(this.epochs.chain, header.number).hash === header.registryHash, 'unknown_epoch', `no endpoint proves epoch ${header.registryHash} of the stored number ${header.number}`);
  }

  private async readCheckpoint(): Promise<Checkpoint | undefined> {
    const checkpoint = await this.stored.read();
    const chainId = checkpoint?.latest.header.chainId ?? this.chain.id;
    requireCondition(chainId === this.chain.id, 'invalid_storage', `the storage has moved from chain ${this.chain.id} to ${chainId}`);
    return checkpoint;
  }

  private mergeCertificate(certificate: Certificate): void {
    const { latest, conflict } = this.checkpoint;
    if (conflict) return;
    const known = [latest, buildGenesisCertificate(this.chain), ...Array.from(this.blocks.values(), (block) => block.certificate)];
    const first = known.find(({ header }) => areConflicting(header, certificate.header));
    if (first) {
      this.raiseConflict({ first, second: certificate });
    } else if (certificate.header.number > latest.header.number) {
      this.checkpoint = { latest: certificate, conflict };
    }
  }

  private raiseConflict(conflict: NonNullable<Checkpoint['conflict']>): void {
    this.checkpoint = { latest: this.checkpoint.latest, conflict };
    // The callback runs outside this call, so that an exception in it cannot prevent the write.
    void Promise.resolve(new ConflictError(conflict.first, conflict.second)).then(this.onConflict);
  }

  private saveCheckpoint(): Promise<void> {
    return this.stored.runExclusive(async () => {
      // Another client on this storage may have written since. A move to a successor matters only to a write.
      const hasChanged = () => this.checkpoint !== this.savedCheckpoint;
      const other = await (hasChanged() ? this.readCheckpoint() : this.stored.read());
      if (other && other.latest.header.chainId !== this.chain.id) return;
      if (other && other !== this.savedCheckpoint) {
        this.mergeCertificate(other.latest);
        if (other.conflict && !this.checkpoint.conflict) this.raiseConflict(other.conflict);
        const { latest, conflict } = this.checkpoint;
        if (latest.header.number === other.latest.header.number && !conflict === !other.conflict) this.checkpoint = this.savedCheckpoint = other;
      }
      if (!hasChanged()) return;
      const { checkpoint } = this;
      await this.stored.write(checkpoint);
      this.savedCheckpoint = checkpoint;
    });
  }
}
