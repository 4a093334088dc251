// The structures of docs/protocol.md. Each name is both a codec and the type of its values.
import { getElement } from '../errors.ts';
import { decodeAddress, encodeAddress } from './address.ts';
import { bool, boundedBytes, enumeration, fixedBytes, hash, i32, list, mapCodec, optional, rejectEncoding, struct, u32, u64, union, unsigned, version, type Codec, type Decoded } from './codec.ts';

const MAX_CHECKER_COUNT = 1 << 20;
const MAX_BUCKET_COUNT = 4096;
const MAX_PAYLOAD_SIZE = 4 << 20;
const MAX_LIST_SET_SIZE = 216;
const MAX_I32 = 0x7fffffff;

/** The size of an uncompressed G1 point. */
export const BLS_KEY_SIZE = 96;
/** The most bytes in a memo. */
export const MAX_MEMO_SIZE = 256;

export const address = mapCodec(fixedBytes(32), encodeAddress, decodeAddress);
const bitmap = boundedBytes(MAX_CHECKER_COUNT / 8);
const path = list(hash, 32);
const blsSignature = fixedBytes(96);
const ed25519Signature = fixedBytes(64);

const Version1Parameters = struct({
  checkerCount: unsigned(4, 1, MAX_CHECKER_COUNT),
  bucketCount: unsigned(4, 1, MAX_BUCKET_COUNT),
  maxDraws: unsigned(4, 1, 64),
  blockIntervalMs: unsigned(4, 10, 86_400_000),
  maxClockDriftMs: unsigned(4, 1, 86_400_000),
  maxBlockTransactions: unsigned(4, 1, 1 << 17),
  maxPayloadSize: unsigned(4, 4096, MAX_PAYLOAD_SIZE),
  listAuthorCount: unsigned(4, 1, 16),
  maxListTransactions: unsigned(4, 1, 64),
  minFee: u64,
});
/** `pipelineDepth` is 0 in a spec of version 1, which has one block in flight. */
export type Parameters = Decoded<typeof Version1Parameters> & { pipelineDepth: number };

const specHead = struct({ version: unsigned(1, 1, 2), name: boundedBytes(64), testNetwork: bool, parameters: Version1Parameters });
const pipelineDepth = unsigned(4, 1, 2);
const specTail = struct({
  timestampMs: u64,
  stateRoot: hash,
  accountCount: u64,
  totalSupply: u64,
  registryHash: hash,
  hostsHash: hash,
  sealKey: fixedBytes(BLS_KEY_SIZE),
  producers: list(struct({ name: boundedBytes(64), nodeKey: hash, sealShareKey: fixedBytes(BLS_KEY_SIZE) }), 64),
  predecessorChainId: hash,
  predecessorNumber: u64,
  predecessorHeaderHash: hash,
});
export type Spec = Decoded<typeof specHead> & { parameters: Parameters } & Decoded<typeof specTail>;
export const Spec: Codec<Spec> = {
  read(reader) {
    const head = specHead.read(reader);
    return { ...head, parameters: { ...head.parameters, pipelineDepth: head.version === 1 ? 0 : pipelineDepth.read(reader) }, ...specTail.read(reader) };
  },
  write(parts, spec) {
    specHead.write(parts, spec);
    if (spec.version !== 1) pipelineDepth.write(parts, spec.parameters.pipelineDepth);
    specTail.write(parts, spec);
  },
};

export const LightGenesis = struct({ spec: Spec, checkerKeys: boundedBytes(BLS_KEY_SIZE * MAX_CHECKER_COUNT), predecessorCertificate: boundedBytes(1 << 20) });
export type LightGenesis = Decoded<typeof LightGenesis>;

const transferFields = { senderKey: hash, recipient: address, amount: u64, fee: u64, nonce: u64, expiry: u64, memo: boundedBytes(MAX_MEMO_SIZE) };
export const UnsignedTransfer = struct(transferFields);
export type UnsignedTransfer = Decoded<typeof UnsignedTransfer>;

export const Transfer = struct({ ...transferFields, signature: ed25519Signature });
export type Transfer = Decoded<typeof Transfer>;

export const Result = enumeration(['executed', 'failed', 'skipped']);
export type Result = Decoded<typeof Result>;

export const Header = struct({
  version,
  chainId: hash,
  height: u64,
  number: u64,
  timestampMs: u64,
  parentHash: hash,
  parentCertificateHash: hash,
  registryHash: hash,
  stateRoot: hash,
  transactionCount: u32,
  descriptorRoot: hash,
  resolvedListsHash: hash,
});
export type Header = Decoded<typeof Header>;

export const SealedHeader = struct({ header: Header, seal: blsSignature });
export type SealedHeader = Decoded<typeof SealedHeader>;

export const Descriptor = struct({ stateRoot: hash, endIndex: u32, transactionCount: u32, resultRoot: hash, payloadSize: u32, payloadHash: hash });
export type Descriptor = Decoded<typeof Descriptor>;

const DescriptorProof = struct({ descriptor: Descriptor, path });
export type DescriptorProof = Decoded<typeof DescriptorProof>;

/** A transfer in a block, with the result that the block claims. */
export interface Transaction {
  transfer: Transfer;
  result: Result;
}

const transferList = list(Transfer, MAX_I32);
const Transactions: Codec<Transaction[]> = {
  read(reader) {
    const transfers = transferList.read(reader);
    const results = transfers.map(() => Result.read(reader));
    return transfers.map((transfer, index) => ({ transfer, result: getElement(results, index) }));
  },
  write(parts, transactions) {
    transferList.write(parts, transactions.map(({ transfer }) => transfer));
    for (const { result } of transactions) Result.write(parts, result);
  },
};

export const Payload = struct({ transactions: Transactions, multiproof: boundedBytes(MAX_I32) });
export type Payload = Decoded<typeof Payload>;

export const Block = struct({ header: Header, descriptors: list(Descriptor, MAX_BUCKET_COUNT), transactions: Transactions });
export type Block = Decoded<typeof Block>;

const bucketTail = struct({ current: DescriptorProof, payload: boundedBytes(MAX_PAYLOAD_SIZE) });
export type BucketData = { bucket: number; previous: DescriptorProof | undefined } & Decoded<typeof bucketTail>;
const BucketData: Codec<BucketData> = {
  read(reader) {
    const bucket = u32.read(reader);
    return { bucket, previous: bucket === 0 ? undefined : DescriptorProof.read(reader), ...bucketTail.read(reader) };
  },
  write(parts, data) {
    u32.write(parts, data.bucket);
    if (data.previous) DescriptorProof.write(parts, data.previous);
    bucketTail.write(parts, data);
  },
};

export const ListSet = list(hash, MAX_LIST_SET_SIZE);

export const Certificate = struct({
  header: Header,
  seal: blsSignature,
  listSet: ListSet,
  signers: bitmap,
  backups: list(struct({ bucket: u32, draw: u32, signers: bitmap }), MAX_BUCKET_COUNT),
  signature: blsSignature,
});
export type Certificate = Decoded<typeof Certificate>;

export const TransactionProof = struct({ transfer: UnsignedTransfer, result: Result, bucket: u32, index: u32, path, descriptorProof: DescriptorProof });
export type TransactionProof = Decoded<typeof TransactionProof>;

export const Receipt = struct({ certificate: Certificate, proof: TransactionProof });
export type Receipt = Decoded<typeof Receipt>;

export const AccountProof = struct({ address, afterBucket: optional(struct({ bucket: u32, descriptorProof: DescriptorProof })), trieProof: boundedBytes(16384) });
export type AccountProof = Decoded<typeof AccountProof>;

const QuorumSignature = struct({ signers: bitmap, signature: blsSignature });
export type QuorumSignature = Decoded<typeof QuorumSignature>;

export const ListProposal = struct({ slot: u64, author: u32, transfers: list(Transfer, 64), signature: blsSignature });
export type ListProposal = Decoded<typeof ListProposal>;

const inclusionListHead = struct({ proposal: ListProposal, quorumSignature: QuorumSignature });
export type InclusionList = Decoded<typeof inclusionListHead> & { anchor: bigint };
export const InclusionList: Codec<InclusionList> = {
  read(reader) {
    const head = inclusionListHead.read(reader);
    const { slot } = head.proposal;
    if (reader.remainingCount === 0) return { ...head, anchor: slot };
    const anchor = u64.read(reader);
    return anchor > slot ? { ...head, anchor } : rejectEncoding(`anchor is ${anchor}, expected none or one above the slot ${slot}`);
  },
  write(parts, value) {
    inclusionListHead.write(parts, value);
    if (value.anchor !== value.proposal.slot) u64.write(parts, value.anchor);
  },
};

export const VoidCertificate = struct({ height: u64, headerHash: hash, parentHash: hash, quorumSignature: QuorumSignature });
export type VoidCertificate = Decoded<typeof VoidCertificate>;

const ProposerSignature = struct({ producer: u32, round: u32, validRound: i32, signature: ed25519Signature });
const fraudProofFlags = unsigned(1, 0, 3);
const fraudProofTail = struct({ parent: Certificate, lists: list(ListProposal, MAX_LIST_SET_SIZE), data: BucketData });
/** `parent` is the certificate that the header names. `parentHeader` is present at pipeline depth 2. */
export type FraudProof = {
  header: Header;
  attestation: { kind: 'proposal'; value: Decoded<typeof ProposerSignature> } | { kind: 'seal'; value: Uint8Array };
  parentHeader: Header | undefined;
} & Decoded<typeof fraudProofTail>;
export const FraudProof: Codec<FraudProof> = {
  read(reader) {
    const [header, flags] = [Header.read(reader), fraudProofFlags.read(reader)];
    const attestation: FraudProof['attestation'] = flags & 1 ? { kind: 'seal', value: blsSignature.read(reader) } : { kind: 'proposal', value: ProposerSignature.read(reader) };
    return { header, attestation, parentHeader: flags & 2 ? Header.read(reader) : undefined, ...fraudProofTail.read(reader) };
  },
  write(parts, proof) {
    const { header, attestation, parentHeader } = proof;
    Header.write(parts, header);
    fraudProofFlags.write(parts, (attestation.kind === 'seal' ? 1 : 0) | (parentHeader ? 2 : 0));
    if (attestation.kind === 'seal') blsSignature.write(parts, attestation.value);
    else ProposerSignature.write(parts, attestation.value);
    if (parentHeader) Header.write(parts, parentHeader);
    fraudProofTail.write(parts, proof);
  },
};

const SealedVote = struct({
  sealed: SealedHeader,
  vote: struct({ headerHash: hash, listSetHash: hash, draw: u32, checkers: list(u32, MAX_CHECKER_COUNT), signature: blsSignature }),
});
export type SealedVote = Decoded<typeof SealedVote>;

export const Evidence = union(1, {
  double_seal: struct({ first: SealedHeader, second: SealedHeader }),
  double_vote: struct({ first: SealedVote, second: SealedVote }),
  double_list: struct({ first: ListProposal, second: ListProposal }),
});
export type Evidence = Decoded<typeof Evidence>;
