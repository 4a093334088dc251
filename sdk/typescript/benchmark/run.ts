// Usage: npm run benchmark -- [--producer URL] [--receipts N] [--bls wasm|blst|noble|native] [--jitless] [--hermes PATH]
// Each measurement is a bundle that runs in a new process, so that it starts as an app does: with no compiled code or decoded key.
import { execFileSync } from 'node:child_process';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { createRequire } from 'node:module';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { parseArgs } from 'node:util';
import { buildSync } from 'esbuild';
import typescript from 'typescript';
import { buildNativeLibrary } from '../test/support/native.ts';
import { downloadInput, generateInput } from './inputs.ts';
import { measureFirstStart } from './measure.ts';

/** What React Native provides and the Hermes command lacks. The benchmark encodes only ASCII through TextEncoder. */
const HERMES_GLOBALS = `
Math.pow = function (base, exponent) { return base ** exponent; }; // the ES5 transform turns ** into Math.pow, also for BigInt
var console = { log: print, error: print };
var TextEncoder = function () { this.encode = function (text) { return Uint8Array.from(text, function (c) { return c.charCodeAt(0); }); }; };
var AbortController = function () { var listeners = [], signal = (this.signal = { addEventListener: function (_, listener) { listeners.push(listener); } }); this.abort = function () { signal.aborted = true; listeners.splice(0).forEach(function (listener) { listener(); }); }; };
var performance = Date;
var setImmediateTimeout = setTimeout; // the command ignores the delay, so a request would time out at once
setTimeout = function (callback, delayMs) { return delayMs > 0 ? -1 : setImmediateTimeout(callback, 0); };
`;

const BLST_PATH = createRequire(import.meta.url).resolve('@chainsafe/blst');
const KOFFI_PATH = createRequire(import.meta.url).resolve('koffi');
const LIBRARY_SETUP: Record<string, string | undefined> = {
  wasm: "import { loadWasmBlsLibrary } from '../src/bls/wasm.ts'; const library = loadWasmBlsLibrary();",
  blst: `import { createBlstLibrary } from '../src/index.ts'; const library = createBlstLibrary(require(${JSON.stringify(BLST_PATH)}));`,
  noble: "import { nobleLibrary as library } from '../src/index.ts';",
  native: "import { nobleLibrary as library } from '../src/index.ts'; import { loadNativeVerifier } from '../src/native.ts'; platform.nativeVerifier = loadNativeVerifier(__dirname + '/libbucketchain.so');",
};

const { values } = parseArgs({ options: { producer: { type: 'string' }, receipts: { type: 'string', default: '15' }, bls: { type: 'string', default: 'blst' }, jitless: { type: 'boolean' }, hermes: { type: 'string' } } });
const librarySetup = LIBRARY_SETUP[values.hermes ? 'noble' : values.bls] ?? '';
if (!librarySetup) throw new Error(`--bls must be wasm, blst, noble or native, got ${values.bls}`);
const receiptCount = Number(values.receipts);
const input = values.producer ? await downloadInput(values.producer, receiptCount) : generateInput(receiptCount);
const directory = mkdtempSync(join(tmpdir(), 'bucketchain-benchmark-'));

function runMeasurement(name: string, ...parameters: unknown[]): void {
  const contents = `import { ${name} } from './measure.ts';
    import { setBlsLibrary } from '../src/index.ts';
    const platform = { printLine: console.log, getTimeMs: ${values.hermes ? 'Date.now' : '() => Math.round((process.cpuUsage().user + process.cpuUsage().system) / 1000)'} };
    ${librarySetup}
    Promise.resolve(library).then(setBlsLibrary).then(() => console.log('load the package: ' + (Date.now() - startMs) + ' ms'))
      .then(() => ${name}(...${JSON.stringify(parameters)}, platform)).catch((error) => console.error('FAILED: ' + error.stack));`;
  const [bundle] = buildSync({ stdin: { contents, resolveDir: import.meta.dirname }, bundle: true, alias: { koffi: KOFFI_PATH }, external: [BLST_PATH, KOFFI_PATH], write: false, target: 'es2020', banner: { js: 'var startMs = Date.now();' } }).outputFiles;
  let script = bundle?.text ?? '';
  if (values.hermes) {
    // Hermes 0.12 has no classes or block scoping. React Native's bundler removes them in the same way.
    // eslint-disable-next-line @typescript-eslint/no-deprecated
    script = HERMES_GLOBALS + typescript.transpile(script, { target: typescript.ScriptTarget.ES5, downlevelIteration: true, ignoreDeprecations: '6.0' });
  }
  const path = join(directory, 'bundle.cjs');
  writeFileSync(path, script);
  execFileSync(values.hermes ?? process.execPath, values.hermes ? ['-O', '-w', path] : [...(values.jitless ? ['--jitless', '--no-expose-wasm'] : []), path], { stdio: 'inherit' });
}

try {
  if (values.bls === 'native') buildNativeLibrary(directory);
  console.log(`genesis: ${Buffer.byteLength(input.genesis, 'base64')} bytes`);
  runMeasurement('measureFirstStart', input);
  const items = await measureFirstStart(input, { printLine: () => undefined, getTimeMs: Date.now });
  for (const [scenario, receipts] of Object.entries(input.receipts)) {
    console.log(`\nlargest receipt: ${Math.max(...receipts.map((receipt) => Buffer.byteLength(receipt, 'base64')))} bytes, ${Math.max(...receipts.map(({ length }) => length))} as base64`);
    runMeasurement('measureReceipts', { ...input, genesis: '' }, items, scenario);
  }
} finally {
  rmSync(directory, { recursive: true });
}
