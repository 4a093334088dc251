// The public API. docs/phone-client.md is its manual.
export { decodeBase64, decodeText, encodeBase64, type Hex } from './bytes.ts';
export { BucketchainError, type ErrorCode } from './errors.ts';

export type { NetworkState } from './client/chain-reader.ts';
export type { HistoryPage } from './client/history.ts';
export { LightClient, type ClientOptions, type ExpectedPayment } from './client/light-client.ts';
export { OldTimestampError } from './client/liveness.ts';
export type { StatementOptions } from './client/statements.ts';
export type { WatchOptions } from './client/watch.ts';
export { AccountCheckpoint, getCheckpoint, type Statement, type StatementEntry } from './protocol/statement.ts';
export { MemoryStorage, type KeyValueStorage } from './client/storage.ts';
export { ConflictError } from './client/verifier.ts';
export { deriveInvoiceKey, encodeInvoice, parseInvoice, readInvoiceStartMs, type Invoice, type InvoicePaymentOptions } from './wallet/invoice.ts';
export { buildRefundRequest, InvoiceLedger, type InvoicePayment } from './wallet/invoice-payments.ts';
export { formatAmount } from './protocol/unit.ts';
export type { Payment, PaymentState } from './wallet/payment.ts';
export { deriveSeedFromPhrase, generateRecoveryPhrase } from './wallet/recovery-phrase.ts';
export { buildPayment, formatPreparedPayment, parsePreparedPayment, signPreparedPayment, submitPayment, type BuildOptions, type PreparedPayment, type SubmitOptions } from './wallet/prepared.ts';
export { createHttpSponsor, createKeySponsor, type Sponsor, type SponsorshipRequest } from './wallet/sponsor.ts';
export type { PaymentRequest } from './wallet/request.ts';
export { Wallet, type BatchOptions, type WaitOptions, type WalletOptions } from './wallet/wallet.ts';
export { convertAddressToHex, parseAddress, parseChecksummedAddress, type Address } from './protocol/address.ts';
export { deriveCanonicalReference } from './protocol/canonical-text.ts';
export { deriveAddress } from './protocol/hashes.ts';
export { deriveReference, splitMemo } from './protocol/reference.ts';
export { buildSignedMessage, createSigner, deriveTestAccountSeed, generateSeed, type Signer, type SigningContext } from './protocol/transfer.ts';

export { createBlstLibrary } from './bls/blst.ts';
export type { Aggregate, BlsLibrary } from './bls/library.ts';
export { nobleLibrary } from './bls/noble.ts';
export { setBlsLibrary } from './protocol/bls.ts';
export type { NativeVerifier } from './protocol/native-pool.ts';

// Stateless verification, for values that an app obtains by itself.
export { verifyBlockBody } from './protocol/block.ts';
export { verifyCertificate, type BucketSigners, type FinalBlock } from './protocol/certificate.ts';
export { getEpoch, verifyGenesis, type Chain, type Epoch } from './protocol/chain.ts';
export { decode, encode } from './protocol/codec.ts';
export { sampleAuthors, sampleDraw } from './protocol/committees.ts';
export { applyEpochProof } from './protocol/epoch-proof.ts';
export { verifyEvidence, type VerifiedEvidence } from './protocol/evidence.ts';
export { verifyFraudProof, verifyVoidCertificate, type VerifiedFraud } from './protocol/fraud.ts';
export { verifyInclusionList, type VerifiedInclusionList } from './protocol/lists.ts';
export type { VerifiedAccount, VerifiedReceipt } from './protocol/receipt.ts';
export { Block, Certificate, EpochProof, Evidence, FraudProof, Header, InclusionList, Receipt, Transfer, VoidCertificate } from './protocol/structures.ts';
