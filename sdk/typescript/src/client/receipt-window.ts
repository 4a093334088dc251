import { Certificate } from '../protocol/structures.ts';
import type { ChainReader } from './chain-reader.ts';
import { StoredValue } from './storage.ts';
import { areConflicting } from './verifier.ts';

/** The count of stored certificates. At 20,000 checkers they take under 0.5 MB. */
const WINDOW_SIZE = 64n;

/** Stores a verified receipt's certificate, or throws the ConflictError if a stored one of its number or a neighboring one conflicts with it. */
export function compareWithEarlierReceipts({ storage, storagePrefix, verifier }: ChainReader, certificate: Certificate): Promise<void> {
  const { header } = certificate;
  const getSlot = (number: bigint) => new StoredValue(storage, `${storagePrefix}certificate/${(number + WINDOW_SIZE) % WINDOW_SIZE}`, Certificate);
  // One lock covers all slots.
  return getSlot(0n).runExclusive(async () => {
    let isStored = false;
    for (const number of [header.number - 1n, header.number, header.number + 1n]) {
      const earlier = await getSlot(number).read();
      if (earlier?.header.chainId !== header.chainId) continue;
      if (areConflicting(earlier.header, header)) await verifier.verifyCertificate(earlier);
      isStored ||= earlier.header.number === header.number;
    }
    if (!isStored) await getSlot(header.number).write(certificate);
  });
}
