// The structures of docs/protocol.md. Each name is both a codec and the type of its values.
import type { Hex } from '../bytes.ts';
import { getElement } from '../errors.ts';
import { decodeAddress, encodeAddress } from './address.ts';
import { bool, boundedBytes, fixedBytes, hash, i32, list, mapCodec, optional, rejectEncoding, struct, u32, u64, u8, union, unsigned, type Codec, type Decoded } from './codec.ts';

const MAX_CHECKER_COUNT = 1 << 20;
const MAX_BUCKET_COUNT = 4096;
const MAX_PAYLOAD_SIZE = 4 << 20;
const MAX_LIST_SET_SIZE = 216;
/** The churn limit of the largest pool. */
const MAX_CHURN_COUNT = 328;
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

const blsKey = fixedBytes(BLS_KEY_SIZE);

/** Returns the parameters that a configuration can change, with the ranges of one version. */
const createLimitFields = (maxTransactionCount: number, minPayloadSize: number) => ({
  bucketCount: unsigned(4, 1, MAX_BUCKET_COUNT),
  maxDraws: unsigned(4, 1, 64),
  blockIntervalMs: unsigned(4, 10, 86_400_000),
  maxClockDriftMs: unsigned(4, 1, 86_400_000),
  maxBlockTransactions: unsigned(4, 1, maxTransactionCount),
  maxPayloadSize: unsigned(4, minPayloadSize, MAX_PAYLOAD_SIZE),
  listAuthorCount: unsigned(4, 1, 16),
  maxListTransactions: unsigned(4, 1, 64),
  minFee: u64,
});
const Version1Parameters = struct({ checkerCount: unsigned(4, 1, MAX_CHECKER_COUNT), ...createLimitFields(1 << 17, 4096) });
/** `pipelineDepth` is 0 in a spec of version 1, which has one block in flight. */
export type Parameters = Decoded<typeof Version1Parameters> & { pipelineDepth: number };

const producerFields = { name: boundedBytes(64), nodeKey: hash, sealShareKey: blsKey };
export const Producers = list(struct(producerFields), 64);
export type Producers = Decoded<typeof Producers>;

/** What operators choose for the epochs of version 3. Its `bucketCount` is an upper bound. */
export const Configuration = struct({
  version: unsigned(1, 3, 3),
  sequence: u64,
  parameters: struct(createLimitFields(1 << 19, 8192)),
  sealKey: blsKey,
  producers: list(struct({ ...producerFields, payoutAddress: address }), 64),
  epochDurationMs: u64,
  unbondingEpochs: u64,
  bondAmount: u64,
  producerShare: u64,
  minCommitteeSize: u64,
  unit: struct({ name: boundedBytes(8), decimals: unsigned(1, 0, 18) }),
});
export type Configuration = Decoded<typeof Configuration>;

const specHead = struct({ version: unsigned(1, 1, 3), name: boundedBytes(64), testNetwork: bool, parameters: Version1Parameters });
const pipelineDepth = unsigned(4, 1, 2);
const specTail = struct({
  timestampMs: u64,
  stateRoot: hash,
  accountCount: u64,
  totalSupply: u64,
  registryHash: hash,
  hostsHash: hash,
  sealKey: blsKey,
  producers: Producers,
  predecessorChainId: hash,
  predecessorNumber: u64,
  predecessorHeaderHash: hash,
});
/** Only version 3 has a `configuration`, and only a successor of that version an `inheritedBondsHash`. */
export type Spec = Decoded<typeof specHead> & { parameters: Parameters; configuration?: Configuration; inheritedBondsHash?: Hex } & Decoded<typeof specTail>;
export const Spec: Codec<Spec> = {
  read(reader) {
    const head = specHead.read(reader);
    const spec: Spec = { ...head, parameters: { ...head.parameters, pipelineDepth: head.version === 1 ? 0 : pipelineDepth.read(reader) }, ...specTail.read(reader) };
    if (spec.version === 3) spec.configuration = Configuration.read(reader);
    if (spec.version === 3 && /[^0]/.test(spec.predecessorChainId)) spec.inheritedBondsHash = hash.read(reader);
    return spec;
  },
  write(parts, spec) {
    specHead.write(parts, spec);
    if (spec.version !== 1) pipelineDepth.write(parts, spec.parameters.pipelineDepth);
    specTail.write(parts, spec);
    if (spec.configuration) Configuration.write(parts, spec.configuration);
    if (spec.inheritedBondsHash) hash.write(parts, spec.inheritedBondsHash);
  },
};

export const LightGenesis = struct({ spec: Spec, checkerKeys: boundedBytes(BLS_KEY_SIZE * MAX_CHECKER_COUNT), predecessorCertificate: boundedBytes(1 << 20) });
export type LightGenesis = Decoded<typeof LightGenesis>;

const termFields = { recipient: address, amount: u64, fee: u64, nonce: u64, expiry: u64 };
const transferHead = struct({ senderKey: hash, ...termFields });
const memoSize = unsigned(3, 0, MAX_MEMO_SIZE);
/** The top byte of the memo's length is the index of the transfer's kind. */
const kindIndex = unsigned(1, 0, 3);
const TRANSFER_KINDS = [undefined, 'sponsored', 'deposit', 'payout'] as const;
const Deposit = struct({ nodeKey: hash, checkerKey: blsKey, nodeSignature: ed25519Signature, checkerSignature: blsSignature });

/** An ordinary transfer has no `kind`. The others need version 3. */
type KindFields = { kind?: undefined } | { kind: 'sponsored'; sponsorKey: Hex } | { kind: 'deposit'; deposit: Decoded<typeof Deposit> } | { kind: 'payout' };
/** The fields of a transfer of any kind. */
export type TransferFields = Decoded<typeof transferHead> & { memo: Uint8Array };
export type UnsignedTransfer = TransferFields & KindFields;
const appendMemoAndKind = <T>(headCodec: Codec<T>): Codec<T & { memo: Uint8Array } & KindFields> => ({
  read(reader) {
    const [head, kind] = [headCodec.read(reader), TRANSFER_KINDS[kindIndex.read(reader)]];
    const fields = { ...head, memo: reader.readBytes(memoSize.read(reader)) };
    if (kind === 'sponsored') return { ...fields, kind, sponsorKey: hash.read(reader) };
    if (kind === 'deposit') return { ...fields, kind, deposit: Deposit.read(reader) };
    return kind ? { ...fields, kind } : fields;
  },
  write(parts, transfer) {
    headCodec.write(parts, transfer);
    kindIndex.write(parts, TRANSFER_KINDS.indexOf(transfer.kind));
    memoSize.write(parts, transfer.memo.length);
    parts.push(transfer.memo);
    if (transfer.kind === 'sponsored') hash.write(parts, transfer.sponsorKey);
    if (transfer.kind === 'deposit') Deposit.write(parts, transfer.deposit);
  },
});
export const UnsignedTransfer: Codec<UnsignedTransfer> = appendMemoAndKind(transferHead);
/** An UnsignedTransfer without its sender. */
export const TransferTerms = appendMemoAndKind(struct(termFields));

/** Only a sponsored transfer has a `sponsorSignature`. A missing one is encoded as zero bytes. */
export type Transfer = UnsignedTransfer & { signature: Uint8Array; sponsorSignature?: Uint8Array };
export const Transfer: Codec<Transfer> = {
  read(reader) {
    const transfer = { ...UnsignedTransfer.read(reader), signature: ed25519Signature.read(reader) };
    return transfer.kind === 'sponsored' ? { ...transfer, sponsorSignature: ed25519Signature.read(reader) } : transfer;
  },
  write(parts, transfer) {
    UnsignedTransfer.write(parts, transfer);
    ed25519Signature.write(parts, transfer.signature);
    if (transfer.kind === 'sponsored') ed25519Signature.write(parts, transfer.sponsorSignature ?? new Uint8Array(64));
  },
};

const RESULTS = ['executed', 'failed', 'skipped'] as const;
const FAILED_WITH_FEE = 4;
const resultCode = unsigned(1, 1, FAILED_WITH_FEE);
export type Result = (typeof RESULTS)[number];

/** What a block commits to for one transfer. */
export interface Outcome {
  result: Result;
  /** What the sender or its sponsor paid. Only a `failed` result of version 3 has it. */
  paidFee?: bigint;
}
export const Outcome: Codec<Outcome> = {
  read(reader) {
    const code = resultCode.read(reader);
    return code === FAILED_WITH_FEE ? { result: 'failed', paidFee: u64.read(reader) } : { result: getElement(RESULTS, code - 1) };
  },
  write(parts, { result, paidFee }) {
    const hasPaidFee = result === 'failed' && paidFee !== undefined;
    resultCode.write(parts, hasPaidFee ? FAILED_WITH_FEE : RESULTS.indexOf(result) + 1);
    if (hasPaidFee) u64.write(parts, paidFee);
  },
};

const headerFields = struct({
  version: mapCodec(u8, checkHeaderEncoding, checkHeaderEncoding),
  chainId: hash,
  height: u64,
  number: u64,
  timestampMs: u64,
  parentHash: hash,
  parentCertificateHash: hash,
  /** In version 3, the epoch hash. */
  registryHash: hash,
  stateRoot: hash,
  transactionCount: u32,
  descriptorRoot: hash,
  resolvedListsHash: hash,
});

function checkHeaderEncoding(version: number): number {
  return version === 1 || version === 3 ? version : rejectEncoding(`the header has version ${version}, expected 1 or 3`);
}

/** `version` is 1 in protocol versions 1 and 2. Only version 3 has `nextEpochHash`, which is zero until the header announces an epoch. */
export type Header = Decoded<typeof headerFields> & { nextEpochHash?: Hex };
export const Header: Codec<Header> = {
  read(reader) {
    const header: Header = headerFields.read(reader);
    if (header.version === 3) header.nextEpochHash = hash.read(reader);
    return header;
  },
  write(parts, header) {
    headerFields.write(parts, header);
    if (header.version === 3) hash.write(parts, header.nextEpochHash ?? '');
  },
};

export const SealedHeader = struct({ header: Header, seal: blsSignature });
export type SealedHeader = Decoded<typeof SealedHeader>;

export const Descriptor = struct({ stateRoot: hash, endIndex: u32, transactionCount: u32, resultRoot: hash, payloadSize: u32, payloadHash: hash });
export type Descriptor = Decoded<typeof Descriptor>;

const DescriptorProof = struct({ descriptor: Descriptor, path });
export type DescriptorProof = Decoded<typeof DescriptorProof>;

/** A transfer in a block, with the result that the block claims. */
export interface Transaction extends Outcome {
  transfer: Transfer;
}

const transferList = list(Transfer, MAX_I32);
const Transactions: Codec<Transaction[]> = {
  read(reader) {
    return transferList.read(reader).map((transfer) => ({ transfer, ...Outcome.read(reader) }));
  },
  write(parts, transactions) {
    transferList.write(parts, transactions.map(({ transfer }) => transfer));
    for (const transaction of transactions) Outcome.write(parts, transaction);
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

/** The difference between an epoch of version 3 and the one before it. `removed` has indexes of the previous pool, and `added` of the new one. */
export const EpochRecord = struct({
  previousHash: hash,
  index: u64,
  firstNumber: u64,
  timestampMs: u64,
  configuration: optional(Configuration),
  removed: list(u32, MAX_CHURN_COUNT),
  added: list(struct({ index: u32, key: blsKey }), MAX_CHURN_COUNT),
  tableHash: hash,
  payoutsHash: hash,
});
export type EpochRecord = Decoded<typeof EpochRecord>;

export const EpochProof = struct({ certificate: Certificate, record: EpochRecord });
export type EpochProof = Decoded<typeof EpochProof>;

export const Payouts = list(struct({ recipient: address, amount: u64 }), 4096);
export type Payouts = Decoded<typeof Payouts>;

const transactionProofTail = struct({ bucket: u32, index: u32, path, descriptorProof: DescriptorProof });
export type TransactionProof = { transfer: UnsignedTransfer } & Outcome & Decoded<typeof transactionProofTail>;
export const TransactionProof: Codec<TransactionProof> = {
  read: (reader) => ({ transfer: UnsignedTransfer.read(reader), ...Outcome.read(reader), ...transactionProofTail.read(reader) }),
  write(parts, proof) {
    UnsignedTransfer.write(parts, proof.transfer);
    Outcome.write(parts, proof);
    transactionProofTail.write(parts, proof);
  },
};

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
/** `parent` is the certificate that the header names. `parentHeader` is present at pipeline depth 2. `payouts` is empty unless the header is an epoch's first. */
export type FraudProof = {
  header: Header;
  attestation: { kind: 'proposal'; value: Decoded<typeof ProposerSignature> } | { kind: 'seal'; value: Uint8Array };
  parentHeader: Header | undefined;
  payouts: Payouts;
} & Decoded<typeof fraudProofTail>;
export const FraudProof: Codec<FraudProof> = {
  read(reader) {
    const [header, flags] = [Header.read(reader), fraudProofFlags.read(reader)];
    const attestation: FraudProof['attestation'] = flags & 1 ? { kind: 'seal', value: blsSignature.read(reader) } : { kind: 'proposal', value: ProposerSignature.read(reader) };
    return { header, attestation, parentHeader: flags & 2 ? Header.read(reader) : undefined, ...fraudProofTail.read(reader), payouts: header.version === 3 ? Payouts.read(reader) : [] };
  },
  write(parts, proof) {
    const { header, attestation, parentHeader } = proof;
    Header.write(parts, header);
    fraudProofFlags.write(parts, (attestation.kind === 'seal' ? 1 : 0) | (parentHeader ? 2 : 0));
    if (attestation.kind === 'seal') blsSignature.write(parts, attestation.value);
    else ProposerSignature.write(parts, attestation.value);
    if (parentHeader) Header.write(parts, parentHeader);
    fraudProofTail.write(parts, proof);
    if (header.version === 3) Payouts.write(parts, proof.payouts);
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
