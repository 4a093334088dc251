import type { Hex } from '../bytes.ts';
import { requireCondition, requireValid, type ErrorCode } from '../errors.ts';
import { verifyCertificate } from '../protocol/certificate.ts';
import type { Chain } from '../protocol/chain.ts';
import { decode } from '../protocol/codec.ts';
import { applyEpochProof } from '../protocol/epoch-proof.ts';
import { ZERO_HASH } from '../protocol/hashes.ts';
import { verifyTransactionProof, type VerifiedReceipt } from '../protocol/receipt.ts';
import { EpochProof, type Header, type Receipt, type Spec } from '../protocol/structures.ts';
import { isExtendedBy, verifySuccessor } from '../protocol/successor.ts';
import type { GenesisCache } from './genesis-cache.ts';

/** Returns the bytes of GET /v1/genesis of the earlier chain `genesisHash`, if the app has them. They are verified. */
export type GenesisSource = (genesisHash: Hex) => Promise<Uint8Array | undefined> | Uint8Array | undefined;

/** Returns the encoded EpochProofs of the earlier chain `genesisHash` from epoch 1 on, if the app has them. They are verified. */
export type EpochSource = (genesisHash: Hex) => Promise<Uint8Array[] | undefined> | Uint8Array[] | undefined;

/** The chains before a pinned one. Each genesis names its predecessor's hash, so the pin covers them all. */
export class Lineage {
  private readonly cache: GenesisCache;
  private readonly getGenesis: GenesisSource | undefined;
  private readonly getEpochs: EpochSource | undefined;
  private readonly chains = new Map<Hex, Chain>();

  constructor(cache: GenesisCache, getGenesis: GenesisSource | undefined, getEpochs: EpochSource | undefined) {
    this.getEpochs = getEpochs;
    this.cache = cache;
    this.getGenesis = getGenesis;
  }

  /** Throws `invalid_successor` unless `chain` descends from a final block that is not older than `newestHeader`. */
  async verifyDescent(chain: Chain, newestHeader: Header): Promise<void> {
    for (const { predecessor, successor } of await this.listSuccessions(chain, newestHeader.chainId, 'invalid_successor')) {
      const verifyStep = (genesis: Chain) => verifySuccessor(predecessor, predecessor.id === newestHeader.chainId ? newestHeader : undefined, genesis);
      try {
        verifyStep(successor);
      } catch (error) {
        // No hash covers a predecessor certificate, so the cached one may be false.
        const replacement = successor === chain ? undefined : await this.requestChain(successor.id);
        if (!replacement) throw error;
        verifyStep(replacement);
      }
    }
  }

  /** Verifies a receipt of a predecessor of `chain`, and that the state of `chain` includes its block. */
  async verifyReceipt(chain: Chain, { certificate, proof }: Receipt): Promise<VerifiedReceipt> {
    const { header } = certificate;
    const succession = (await this.listSuccessions(chain, header.chainId, 'wrong_chain')).pop();
    requireValid(succession && isExtendedBy(header, succession.successor), `block ${header.number} of chain ${header.chainId} is not part of its successor`);
    return verifyTransactionProof(succession.predecessor, verifyCertificate(succession.predecessor, certificate), proof);
  }

  /** Throws `wrong_chain` unless `chain` is `ancestorId` or descends from it. The specs of evicted geneses suffice. */
  async requireAncestor(chain: Chain, ancestorId: Hex): Promise<void> {
    for (let spec: Spec | undefined = chain.spec; spec && chain.id !== ancestorId; spec = this.chains.get(spec.predecessorChainId)?.spec ?? (await this.cache.loadSpec(spec.predecessorChainId))) {
      if (spec.predecessorChainId === ancestorId && ancestorId !== ZERO_HASH) return;
    }
    await this.listSuccessions(chain, ancestorId, 'wrong_chain');
  }

  /** Returns each step from `chain` back to `ancestorId`, or throws an error with `code`. */
  private async listSuccessions(chain: Chain, ancestorId: Hex, code: ErrorCode): Promise<{ predecessor: Chain; successor: Chain }[]> {
    const successions = [];
    for (let successor = chain; successor.id !== ancestorId; ) {
      const id = successor.spec.predecessorChainId;
      requireCondition(id !== ZERO_HASH, code, `chain ${ancestorId} does not precede the pinned chain ${chain.id}: it is of another network, or the pin is outdated`);
      const predecessor = await this.loadChain(id);
      requireCondition(predecessor, code, `to link chain ${ancestorId} to the pinned chain ${chain.id}, getPredecessorGenesis must return genesis ${id}`);
      const completed = await this.addEpochs(predecessor);
      this.chains.set(id, completed);
      successions.push({ predecessor: completed, successor });
      successor = completed;
    }
    return successions;
  }

  /** No endpoint of a successor serves the epochs that this storage has missed on `chain`. */
  private async addEpochs(chain: Chain): Promise<Chain> {
    for (const bytes of ((await this.getEpochs?.(chain.id)) ?? []).slice(chain.epochs.length - 1)) chain = applyEpochProof(chain, decode(EpochProof, bytes));
    return chain;
  }

  private async loadChain(id: Hex): Promise<Chain | undefined> {
    return this.chains.get(id) ?? (await this.cache.loadChain(id)) ?? this.requestChain(id);
  }

  private async requestChain(id: Hex): Promise<Chain | undefined> {
    const bytes = await this.getGenesis?.(id);
    if (!bytes) return undefined;
    const genesis = this.cache.openGenesis(id, bytes);
    await this.cache.savePredecessor(genesis);
    const chain = await this.cache.epochs.loadEpochs(genesis.chain);
    this.chains.set(id, chain);
    return chain;
  }
}
