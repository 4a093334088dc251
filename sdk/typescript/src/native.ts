// The native verifier for Node.js, through the foreign function interface of `koffi`.
import koffi from 'koffi';
import { decodeText } from './bytes.ts';
import type { NativeVerifier } from './protocol/native-pool.ts';

interface OutputBuffer {
  data?: unknown;
  size?: number;
}

const bufferType = koffi.struct({ data: 'void *', size: 'size_t' });

/** Loads libbucketchain from `path`. A Go library cannot be unloaded, so call it once in a process. */
export function loadNativeVerifier(path: string): NativeVerifier {
  const library = koffi.load(path);
  const freeBuffer = library.func('bucketchain_free_buffer', 'void', [koffi.pointer(bufferType)]);
  const bindFunction = (name: string, inputType: 'void *' | 'str') => {
    const call = library.func(`bucketchain_${name}`, 'int', ['void *', inputType, 'size_t', koffi.out(koffi.pointer(bufferType))]);
    // The UTF-8 of a string is at least as long as the string. Any other than ASCII is cut, and is no base64 either way.
    return (key: Uint8Array, input: Uint8Array | string): Uint8Array => {
      if (key.length !== 32) throw new RangeError(`key has ${key.length} bytes, expected 32`);
      const output: OutputBuffer = {};
      const status: unknown = call(key, input, input.length, output);
      const bytes = output.size ? (koffi.decode(output.data, 'uint8_t', output.size) as Uint8Array) : new Uint8Array();
      freeBuffer(output);
      if (status !== 0) throw new Error(decodeText(bytes));
      return bytes;
    };
  };
  return {
    openChain: bindFunction('open_chain', 'str'),
    applyEpochProof: bindFunction('apply_epoch_proof', 'void *'),
    restoreEpoch: bindFunction('restore_epoch', 'str'),
    verifyCertificate: bindFunction('verify_certificate', 'void *'),
    verifyCheckerSignature: bindFunction('verify_checker_signature', 'void *'),
  };
}
