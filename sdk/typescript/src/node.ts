// The entry point in Node.js, which verifies with native code.
import blst from '@chainsafe/blst';
import { createBlstLibrary, setBlsLibrary } from './index.ts';

export * from './index.ts';

setBlsLibrary(createBlstLibrary(blst));
