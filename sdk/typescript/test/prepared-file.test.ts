import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { hasErrorCode } from '../src/errors.ts';
import { parsePreparedPayment } from '../src/index.ts';
import { computeTransferId } from '../src/protocol/hashes.ts';

const vectors = JSON.parse(readFileSync(new URL('../../../client/testdata/prepared_payments.json', import.meta.url), 'utf8')) as { files: { name: string; text: string; result: string }[]; edits: string[]; digest: string };

function describeFile(text: string): string {
  try {
    const { chainId, transfer, idempotencyKey } = parsePreparedPayment(text);
    return `${computeTransferId(chainId, transfer)} ${idempotencyKey}`;
  } catch (error) {
    assert.ok(hasErrorCode(error, 'invalid_encoding'));
    return 'refused';
  }
}

test('prepared files, and every small edit of one, have the results of the Go client', () => {
  for (const { name, text, result } of vectors.files) assert.equal(describeFile(text), result, name);
  const [text, hasher] = [vectors.files[0]?.text ?? '', createHash('sha256')];
  for (let index = 0; index < text.length; index++) {
    for (const edit of vectors.edits) hasher.update(`${[1, 0].map((removedCount) => describeFile(text.slice(0, index) + edit + text.slice(index + removedCount))).join(' ')}\n`);
  }
  assert.equal(hasher.digest('hex'), vectors.digest);
});
