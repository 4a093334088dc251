import { hasErrorCode, BucketchainError, requireValid } from '../errors.ts';
import { verifyCertificate } from './certificate.ts';
import type { Chain } from './chain.ts';
import { decode } from './codec.ts';
import { hashHeader } from './hashes.ts';
import { Certificate, type Header } from './structures.ts';

/** Reports whether `successor` starts at or after `header`, a final block of its predecessor. */
export function isExtendedBy(header: Header, { spec }: Chain): boolean {
  return header.number < spec.predecessorNumber || hashHeader(header) === spec.predecessorHeaderHash;
}

/** Throws `invalid_successor` unless `successor` starts from a final state of `predecessor` that is not older than `newestHeader`. */
export function verifySuccessor(predecessor: Chain, newestHeader: Header | undefined, successor: Chain): void {
  const { spec } = successor;
  try {
    requireValid(spec.predecessorChainId === predecessor.id, `its predecessor is ${spec.predecessorChainId}`);
    const { hash, header } = verifyCertificate(predecessor, decode(Certificate, successor.predecessorCertificate));
    const isNamed = header.number === spec.predecessorNumber && hash === spec.predecessorHeaderHash && header.stateRoot === spec.stateRoot;
    requireValid(isNamed, `it does not start from the state of block ${hash}`);
    if (newestHeader) requireValid(isExtendedBy(newestHeader, successor), `its block ${header.number} does not extend block ${newestHeader.number}, which was final`);
  } catch (error) {
    if (!hasErrorCode(error, 'invalid_encoding', 'invalid_proof', 'unknown_epoch')) throw error;
    throw new BucketchainError('invalid_successor', `genesis ${successor.id} is not a successor of ${predecessor.id}: ${error.message}`);
  }
}
