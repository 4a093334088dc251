import { readFileSync } from 'node:fs';
import { decodeBase64 } from '../../src/bytes.ts';
import { verifyGenesis } from '../../src/protocol/chain.ts';

/** One example of protocol/testdata/vectors.json. */
export interface VectorCase {
  type: string;
  name: string;
  data: string;
  valid: boolean;
  value?: string;
  certificate?: string;
}

export interface VectorFile {
  chain_id: string;
  light_genesis: string;
  seed: string;
  committees: number[][][];
  authors_of_anchor_7: number[];
  /** Only the file of version 3 has it, and that lacks the three fields above. */
  epoch_proofs?: string[];
  cases: VectorCase[];
}

/** Reads test vectors that the Go implementation also runs. */
export function readVectors(fileName: string): VectorFile {
  return JSON.parse(readFileSync(new URL(`../../../../protocol/testdata/${fileName}`, import.meta.url), 'utf8')) as VectorFile;
}

/** The vectors of protocol version 1. */
export const vectors = readVectors('vectors.json');

/** The chain of the test vectors. */
export const vectorChain = verifyGenesis(vectors.chain_id, decodeBase64(vectors.light_genesis));

/** Returns the base64 data of a case. */
export function getVectorData(type: string, name: string): string {
  const found = vectors.cases.find((vector) => vector.type === type && vector.name === name);
  if (!found) throw new Error(`no ${type} vector is named ${name}`);
  return found.data;
}
