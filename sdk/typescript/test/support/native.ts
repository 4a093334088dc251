import { execFileSync } from 'node:child_process';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { fileURLToPath } from 'node:url';
import type { NativeVerifier } from '../../src/index.ts';
import { loadNativeVerifier } from '../../src/native.ts';

/** Builds libbucketchain in `directory`, and returns its path. */
export function buildNativeLibrary(directory: string): string {
  const path = join(directory, 'libbucketchain.so');
  execFileSync('go', ['build', '-tags=nohashtree', '-buildmode=c-shared', '-o', path, '.'], { cwd: fileURLToPath(new URL('../../../native/libbucketchain', import.meta.url)), stdio: 'inherit' });
  return path;
}

/** Builds and loads the real library. */
export function buildNativeVerifier(): NativeVerifier {
  const directory = mkdtempSync(join(tmpdir(), 'bucketchain-native-'));
  try {
    return loadNativeVerifier(buildNativeLibrary(directory));
  } finally {
    rmSync(directory, { recursive: true });
  }
}
