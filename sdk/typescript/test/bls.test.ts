import assert from 'node:assert/strict';
import { test } from 'node:test';
import { bls12_381 } from '@noble/curves/bls12-381.js';
import { shake256 } from '@noble/hashes/sha3.js';
import { getElement } from '../src/errors.ts';
import { setBlsLibrary, verifyCertificate } from '../src/index.ts';
import { BLS_LIBRARIES } from './support/bls-libraries.ts';
import { TestChain } from './support/test-chain.ts';

const testChain = new TestChain();
const { certificate } = testChain.buildBlock(testChain.genesisBlock);

for (const [name, library] of BLS_LIBRARIES) {
  test(`${name}: key sums equal naive sums, also with equal and opposite keys`, () => {
    const { BASE, ZERO } = bls12_381.G1.Point;
    const points = Array.from({ length: 8 }, (_, index) => BASE.multiply(BigInt(index + 1))).flatMap((point) => [point, point.negate()]);
    const keys = points.map((point) => point.toBytes(false));
    for (const count of [1, 15, 16, 17, 255, 1000]) {
      const indexes = Array.from(shake256(Uint8Array.of(count), { dkLen: count }), (byte) => byte % points.length);
      assert.deepEqual(library.sumKeys(indexes.map((index) => getElement(keys, index))), indexes.reduce((sum, index) => sum.add(getElement(points, index)), ZERO).toBytes(false), `${count} keys`);
    }
    assert.deepEqual(library.sumKeys(keys), new Uint8Array(96).fill(0x40, 0, 1));
  });

  test(`${name}: errors in the seal and the votes cannot cancel`, () => {
    setBlsLibrary(library);
    const { Point } = bls12_381.G2;
    const forged = testChain.certifyHeader(certificate.header, undefined, Point.BASE);
    const signature = Point.fromBytes(forged.signature).subtract(Point.BASE).toBytes();
    assert.equal(verifyCertificate(testChain.chain, certificate).signerCount, 24);
    assert.throws(() => verifyCertificate(testChain.chain, { ...forged, signature }), { code: 'invalid_proof', message: /BLS signature is invalid/ });
  });

  test(`${name}: a signature on the curve but outside the subgroup is rejected before the pairing`, () => {
    setBlsLibrary(library);
    const { Fp2 } = bls12_381.fields;
    // The square root throws unless y^2 = x^3 + 4 + 4i has a point with x = 2.
    Fp2.sqrt({ c0: 12n, c1: 4n });
    const signature = new Uint8Array(96).fill(0x80, 0, 1).fill(2, 95);
    assert.throws(() => verifyCertificate(testChain.chain, { ...certificate, signature }), { code: 'invalid_proof', message: /not a point of G2/ });
  });
}
