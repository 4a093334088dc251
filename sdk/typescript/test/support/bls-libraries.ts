import blst from '@chainsafe/blst';
import { loadWasmBlsLibrary } from '../../src/bls/wasm.ts';
import { createBlstLibrary, nobleLibrary } from '../../src/index.ts';

export const BLS_LIBRARIES = Object.entries({ noble: nobleLibrary, wasm: await loadWasmBlsLibrary(), blst: createBlstLibrary(blst) });
