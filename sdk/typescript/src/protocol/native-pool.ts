// The client's side of the native verifier, whose Go source is sdk/native.
import { concatBytes, hexToBytes, type Hex } from '../bytes.ts';
import { BucketchainError, describeError, type ErrorCode } from '../errors.ts';
import { decode, hash, struct, u32, type Decoded } from './codec.ts';
import { EpochRecord, LightGenesis } from './structures.ts';

/**
 * The synchronous functions of `bucketchain.h` or of the gomobile package, which describe the arguments and results. A failed
 * call throws an error whose message contains the library's. `key` is the genesis hash or an epoch hash.
 */
export interface NativeVerifier {
  openChain(key: Uint8Array, genesisBase64: string): Uint8Array;
  applyEpochProof(key: Uint8Array, proof: Uint8Array): Uint8Array;
  restoreEpoch(key: Uint8Array, recordBase64: string): Uint8Array;
  verifyCertificate(key: Uint8Array, certificate: Uint8Array): Uint8Array;
  verifyCheckerSignature(key: Uint8Array, claim: Uint8Array): unknown;
}

/** `record` has empty `removed` and `added` lists. */
const EpochSummary = struct({ hash, checkerCount: u32, record: EpochRecord });
export type EpochSummary = Decoded<typeof EpochSummary>;

/** Converts the library's verdicts. Any other failure is a fault of the module, and passes through. */
function callNative<T>(call: () => T): T {
  try {
    return call();
  } catch (error) {
    const [, code, message = ''] = /\b(invalid_encoding|invalid_proof|unknown_epoch|wrong_chain|invalid_argument|internal): ([^]*)/.exec(describeError(error)) ?? [];
    throw code === undefined || code === 'invalid_argument' || code === 'internal' ? error : new BucketchainError(code as ErrorCode, message);
  }
}

/** The checker keys of one epoch, which the native verifier holds together with those of the earlier epochs. */
export class NativePool {
  private readonly verifier: NativeVerifier;
  private readonly key: Uint8Array;

  private constructor(verifier: NativeVerifier, key: Hex) {
    this.verifier = verifier;
    this.key = hexToBytes(key);
  }

  /** Verifies a light genesis against `genesisHash`, and returns it without its `checkerKeys`. */
  static openGenesis(verifier: NativeVerifier, genesisHash: Hex, genesisBase64: string): { genesis: LightGenesis; pool: NativePool } {
    const pool = new NativePool(verifier, genesisHash);
    return { genesis: decode(LightGenesis, callNative(() => verifier.openChain(pool.key, genesisBase64))), pool };
  }

  /** Verifies an encoded EpochProof of the next epoch. */
  applyProof(proof: Uint8Array): EpochSummary & { pool: NativePool } {
    return this.addEpoch(() => this.verifier.applyEpochProof(this.key, proof));
  }

  /** Applies the next EpochRecord, and verifies no signature. */
  restoreRecord(recordBase64: string): EpochSummary & { pool: NativePool } {
    return this.addEpoch(() => this.verifier.restoreEpoch(this.key, recordBase64));
  }

  /** Verifies an encoded certificate of this epoch or an earlier one. It returns the count of its draw 0 signers, and their count in each bucket's draw 0 committee. */
  verifyCertificate(certificate: Uint8Array): { signerCount: number; bucketSignerCounts: number[] } {
    const bytes = callNative(() => this.verifier.verifyCertificate(this.key, certificate));
    const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
    return { signerCount: view.getUint32(0), bucketSignerCounts: Array.from({ length: bytes.length / 4 - 1 }, (_, bucket) => view.getUint32(4 + 4 * bucket)) };
  }

  /** As `Registry.verifySignature`. The library's error has its own description. */
  verifySignature(_name: string, signers: Uint8Array, message: Uint8Array, signature: Uint8Array): void {
    callNative(() => this.verifier.verifyCheckerSignature(this.key, concatBytes(signature, signers, message)));
  }

  private addEpoch(call: () => Uint8Array): EpochSummary & { pool: NativePool } {
    const summary = decode(EpochSummary, callNative(call));
    return { ...summary, pool: new NativePool(this.verifier, summary.hash) };
  }
}
