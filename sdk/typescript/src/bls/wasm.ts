// The entry point `@sitarapay/bucketchain/wasm`. It is separate so that other bundles do not carry its 600 KB.
import mcl from 'mcl-wasm';
import { concatBytes } from '../bytes.ts';
import { cacheDecodedKeys, type BlsLibrary } from './library.ts';

function decodeCoordinate(bytes: Uint8Array): mcl.Fp {
  const coordinate = new mcl.Fp();
  coordinate.deserialize(bytes);
  return coordinate;
}

/** Returns mcl as WebAssembly. It configures the process's one instance of `mcl-wasm` for BLS12-381. */
export async function loadWasmBlsLibrary(): Promise<BlsLibrary> {
  await mcl.init(mcl.BLS12_381);
  mcl.setETHserialization(true);
  mcl.setMapToMode(mcl.IRTF);
  mcl.verifyOrderG2(true);
  const generator = mcl.deserializeHexStrToG1('97f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb');
  const decodeKey = cacheDecodedKeys((key) => {
    const point = generator.clone();
    point.setX(decodeCoordinate(key.subarray(0, 48)));
    point.setY(decodeCoordinate(key.subarray(48)));
    return point;
  });
  return {
    sumKeys(keys) {
      const sum = mcl.normalize(keys.map(decodeKey).reduce((left, right) => mcl.add(left, right)));
      return sum.isZero() ? new Uint8Array(96).fill(0x40, 0, 1) : concatBytes(sum.getX().serialize(), sum.getY().serialize());
    },
    verifyAggregates: (aggregates) => aggregates.every(({ signature, terms }) => {
      const point = new mcl.G2();
      point.deserialize(signature);
      const product = terms.reduce((factor, { key, message }) => mcl.mul(factor, mcl.millerLoop(decodeKey(key), mcl.hashAndMapToG2(message))), mcl.millerLoop(mcl.neg(generator), point));
      return mcl.finalExp(product).isOne();
    }),
  };
}
