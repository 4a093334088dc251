import { cacheDecodedKeys, type BlsLibrary } from './library.ts';

/** The part of a native blst binding, such as `@chainsafe/blst`, that verification needs. */
export interface BlstBinding<Key extends { toBytes(compress: boolean): Uint8Array }, Signature> {
  PublicKey: { fromBytes(bytes: Uint8Array): Key };
  Signature: { fromBytes(bytes: Uint8Array, checkSubgroup: boolean): Signature };
  aggregatePublicKeys(keys: Key[]): Key;
  aggregateVerify(messages: Uint8Array[], keys: Key[], signature: Signature): boolean;
}

/** Adapts a binding that the app installs. */
export function createBlstLibrary<Key extends { toBytes(compress: boolean): Uint8Array }, Signature>(blst: BlstBinding<Key, Signature>): BlsLibrary {
  const decodeKey = cacheDecodedKeys((key) => blst.PublicKey.fromBytes(key));
  return {
    sumKeys: (keys) => blst.aggregatePublicKeys(keys.map(decodeKey)).toBytes(false),
    verifyAggregates: (aggregates) => aggregates.every(({ signature, terms }) => blst.aggregateVerify(terms.map(({ message }) => message), terms.map(({ key }) => decodeKey(key)), blst.Signature.fromBytes(signature, true))),
  };
}
