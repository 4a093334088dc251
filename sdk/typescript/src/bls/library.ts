/** BLS12-381 with keys in G1 and proofs of possession, as in Ethereum's consensus. */
export const CIPHERSUITE = 'BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_';

/** An uncompressed point of G1 in the ZCash encoding. It comes from a pinned genesis, or is a sum of such keys, so it needs no check. */
export type PublicKey = Uint8Array;

/** The claim that `signature`, a compressed point, aggregates for each term the signature of `message` under `key`. */
export interface Aggregate {
  signature: Uint8Array;
  terms: { key: PublicKey; message: Uint8Array }[];
}

/** The curve operations of verification. An implementation is trusted. */
export interface BlsLibrary {
  /** Returns the sum of one or more keys. A checker's key is the same object in every call. */
  sumKeys(keys: PublicKey[]): PublicKey;
  /** Reports whether each aggregate is valid. A signature is untrusted: for one outside the subgroup, it returns false or throws. */
  verifyAggregates(aggregates: Aggregate[]): boolean;
}

/** Returns a form of `decodeKey` that decodes each key object once. */
export function cacheDecodedKeys<T>(decodeKey: (key: PublicKey) => T): (key: PublicKey) => T {
  const points = new WeakMap<PublicKey, T>();
  return (key) => {
    let point = points.get(key);
    if (point === undefined) points.set(key, (point = decodeKey(key)));
    return point;
  };
}
