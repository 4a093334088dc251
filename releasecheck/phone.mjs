// Usage: node phone.mjs PACKAGE_DIRECTORY COMMAND [FILE] --endpoints PRODUCER_URLS [--endpoints CHECKER_URLS] FLAG...
// Gives the TypeScript client the flags and the JSON output of "bucketchain wallet send-batch", "watch" and "statement".
import { existsSync, mkdirSync, readFileSync, renameSync, rmSync, writeFileSync } from 'node:fs';
import { resolve } from 'node:path';
import { pathToFileURL } from 'node:url';
import { parseArgs } from 'node:util';

const textFlags = ['genesis-hash', 'state-dir', 'test-account', 'count', 'from', 'expiry-blocks'].map((name) => [name, { type: 'string' }]);
const options = { json: { type: 'boolean' }, 'allow-retry': { type: 'boolean' }, endpoints: { type: 'string', multiple: true }, ...Object.fromEntries(textFlags) };
const { values: flags, positionals } = parseArgs({ allowPositionals: true, options });
const [packageDirectory, command, batchFile] = positionals;
const [producerUrls, checkerUrls] = flags.endpoints.map((urls) => urls.split(','));
const sdk = await import(pathToFileURL(resolve(packageDirectory, 'dist/node.js')));

// A rename is atomic under SIGKILL, the only crash that this process gets.
mkdirSync(flags['state-dir'], { recursive: true });
const getPath = (key) => resolve(flags['state-dir'], encodeURIComponent(key));
const storage = {
  getItem: (key) => (existsSync(getPath(key)) ? readFileSync(getPath(key), 'utf8') : null),
  setItem(key, value) {
    writeFileSync(getPath('temporary'), value);
    renameSync(getPath('temporary'), getPath(key));
  },
  removeItem: (key) => rmSync(getPath(key), { force: true }),
};

const client = await sdk.LightClient.open({ genesisHash: flags['genesis-hash'], producerUrls, checkerUrls, storage });
const wallet = new sdk.Wallet(client, sdk.createSigner(sdk.deriveTestAccountSeed(Number(flags['test-account']))), { expiryBlocks: Number(flags['expiry-blocks']) || undefined });
const printJson = (value) => new Promise((onWritten) => process.stdout.write(`${JSON.stringify(value)}\n`, onWritten));
const describeEntry = ({ id, result, block, balance }) => ({ id, result, number: Number(block.header.number), balance: String(balance) });

async function sendBatch() {
  const rows = readFileSync(batchFile, 'utf8').trim().split('\n').slice(1).map((line) => line.split(','));
  const requests = rows.map(([idempotencyKey, recipient, amount, memo]) => ({ idempotencyKey, recipient, amount: BigInt(amount), memo, allowRetry: flags['allow-retry'] }));
  const payments = requests.length === 1 ? [await wallet.send(requests[0])] : await wallet.sendBatch(requests);
  await printJson({
    payments: payments.map(({ idempotencyKey, id, state, receipt }) => ({ idempotency_key: idempotencyKey, id, state, number: Number(receipt?.block.header.number ?? 0) })),
  });
  return payments.every(({ state }) => state === 'final');
}

async function watchPayments() {
  const controller = new AbortController();
  process.on('SIGINT', () => controller.abort());
  async function onUpdate({ incoming }) {
    for (const entry of incoming) await printJson(describeEntry(entry));
    if (flags.count === '0') controller.abort();
  }
  try {
    await client.watchPayments(wallet.address, { onUpdate, signal: controller.signal, pollTimeoutMs: flags.count === '0' ? 100 : undefined });
  } catch (error) {
    if (!controller.signal.aborted) throw error;
  }
  return true;
}

async function printStatement() {
  const { entries, end, isComplete } = await client.getStatement(wallet.address, { fromNumber: BigInt(flags.from) });
  await printJson({ last_number: Number(end.number), transactions: entries.map(describeEntry) });
  return isComplete;
}

process.exit((await { 'send-batch': sendBatch, watch: watchPayments, statement: printStatement }[command]()) ? 0 : 1);
