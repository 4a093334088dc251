import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { after, before, test, type TestContext } from 'node:test';
import { buildSync } from 'esbuild';
import type { Browser, Page } from 'playwright-core';
import { BUNDLE_OPTIONS } from '../explorer/bundle.ts';
import { getElement } from '../src/errors.ts';
import { Certificate, Wallet } from '../src/index.ts';
import { launchBrowser } from './support/browser.ts';
import { Devnet } from './support/devnet.ts';
import { buildRefusal, encodeField } from './support/mock-network.ts';
import { forwardRequest, startServer } from './support/server.ts';
import { getTestAddress, getTestSigner, TestChain } from './support/test-chain.ts';
import { getVectorData, vectors } from './support/vectors.ts';

const MARKUP = '<img src=x onerror=alert(1)><b>memo</b>';

const devnet = new Devnet();
let browser: Browser | undefined;
before(async () => {
  await devnet.start();
  browser = await launchBrowser();
});
after(async () => {
  await browser?.close();
  await devnet.stop();
});

/** Opens `url` in a new profile. The test fails on an uncaught error, a policy violation or a request to another origin. */
async function openPage(context: TestContext, url: string): Promise<Page> {
  assert.ok(browser);
  const page = await browser.newPage();
  const problems: string[] = [];
  page.setDefaultTimeout(60_000);
  page.on('pageerror', ({ message }) => problems.push(message));
  page.on('console', (message) => message.text().includes('Content Security Policy') && problems.push(message.text()));
  page.on('request', (request) => request.url().startsWith(url) || problems.push(request.url()));
  context.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  await page.goto(url);
  return page;
}

const waitForText = (page: Page, selector: string, hasText: string | RegExp) => page.locator(selector, { hasText }).first().waitFor();

async function lookUp(page: Page, query: string): Promise<void> {
  await page.fill('#query', query);
  await page.press('#query', 'Enter');
}

/** Serves the real page over made-up data. `answers` are by path, and `certificates` form the event stream. */
function startMockNode(context: TestContext, chainId: string, genesis: Uint8Array, certificates: string[], answers: Record<string, object> = {}): Promise<string> {
  const json: Record<string, object | undefined> = { '/v1/status': { chain_id: chainId, name: MARKUP, role: 'checker' }, '/v1/certificates/latest': { number: 1, certificate: certificates[0] }, ...answers };
  const events = certificates.map((certificate) => `event: certificate\ndata: ${JSON.stringify({ certificate })}\n\n`).join('');
  return startServer(context, (url, body) => {
    const [path = ''] = url.split('?');
    if (!path.startsWith('/v1/')) return forwardRequest(devnet.producerUrl, url, body);
    if (path === '/v1/genesis') return new Response(Uint8Array.from(genesis));
    if (path === '/v1/events') return new Response(events, { headers: { 'Content-Type': 'text/event-stream' } });
    return json[path] ? Response.json(json[path]) : buildRefusal(404, 'not_found');
  });
}

test('the committed bundle is current', () => {
  for (const { path, text } of buildSync({ ...BUNDLE_OPTIONS, write: false }).outputFiles) assert.ok(readFileSync(path, 'utf8') === text, `${path} is stale: run "npm run build:explorer"`);
});

test('a producer shows live blocks, and its demo wallet pays with a memo that stays text', async (context) => {
  const page = await openPage(context, devnet.producerUrl);
  await waitForText(page, '#finality', /\d ms/);
  const firstNumber = await page.innerText('#final-number');
  await waitForText(page, '#final-number', new RegExp(`^(?!${firstNumber}$)`));
  assert.equal(await page.locator('#buckets .cell', { hasText: /^(3[4-9]|4\d|50)$/ }).count(), 4);

  await page.fill('#wallet-amount', '1.5');
  await page.click('#wallet-send');
  await waitForText(page, '#payment', 'the amount must be a whole number');
  await page.fill('#wallet-amount', '1234');
  await page.fill('#wallet-memo', MARKUP);
  await page.click('#wallet-send');
  await waitForText(page, '#payment', /final.*in block/);
  await waitForText(page, '#wallet-account', '999,998,766');

  await page.click('#payment button');
  await waitForText(page, '#lookup-result', MARKUP);
  const [, number = '', bucket = ''] = /block (\d+), bucket (\d+)/.exec(await page.innerText('#lookup-result')) ?? [];
  await lookUp(page, getTestAddress(0));
  await waitForText(page, '#lookup-result', /1,000,001,234.*onerror/);
  await lookUp(page, number);
  await waitForText(page, '#buckets-title', new RegExp(`block ${number}$`));
  await page.locator('#buckets .cell').nth(Number(bucket)).click();
  await waitForText(page, '#lookup-result', /1 transactions.*onerror/);
  assert.equal(await page.locator('#lookup-result img, #lookup-result b').count(), 0);
  await lookUp(page, '0'.repeat(64));
  await waitForText(page, '#lookup-title', 'Not found');
  await lookUp(page, 'hello');
  await waitForText(page, '#lookup-title', 'Invalid query');
});

test('a checker shows blocks and lists, proves the transfer that it listed, and explains what it lacks', async (context) => {
  const checkerUrl = getElement(devnet.checkers, 0).api_url;
  const page = await openPage(context, checkerUrl);
  const wallet = new Wallet(await devnet.openClient({ producerUrls: [], checkerUrls: [checkerUrl] }), getTestSigner(1), { isKeyUnused: true, censorshipTimeoutMs: 0 });
  const { id, deadline } = await wallet.send({ idempotencyKey: 'listed', recipient: getTestAddress(2), amount: 7n });
  await waitForText(page, '#lists tr', new RegExp(`${id.slice(0, 8)}.*block ${deadline ?? ''}included`));
  await page.click('#lists button');
  await waitForText(page, '#lookup-result', 'executed');
  await lookUp(page, getTestAddress(50));
  await waitForText(page, '#lookup-result', 'This node is a checker');
  assert.ok(await page.isHidden('#wallet'));
});

test('a pin survives a reload, and a node with another genesis shows nothing', async (context) => {
  const page = await openPage(context, devnet.producerUrl);
  await waitForText(page, '#network-state', 'Live');
  assert.deepEqual([await page.innerText('#pin-state'), await page.inputValue('#genesis')], ['Not pinned', devnet.genesisHash]);
  await page.getByRole('button', { name: 'Pin', exact: true }).click();
  await waitForText(page, '#pin-state', /^Pinned/);
  await waitForText(page, '#network-state', 'Live');
  await page.fill('#genesis', vectors.chain_id);
  await page.press('#genesis', 'Enter');
  await waitForText(page, '#alarm', 'not the pinned one');
  assert.ok(await page.isHidden('#content'));
});

test('backups, fraud proofs and evidence are shown only if they verify', async (context) => {
  const fraudProofs = ['valid empty bucket', 'forged signature'].map((name) => ({ proof: getVectorData('fraud_proof', name), detail: MARKUP }));
  const certificates = ['with backups', 'one short of a pool quorum'].map((name) => getVectorData('certificate', name));
  const page = await openPage(context, await startMockNode(context, vectors.chain_id, Buffer.from(vectors.light_genesis, 'base64'), certificates, {
    '/v1/fraud-proofs': { fraud_proofs: fraudProofs },
    '/v1/inclusion-lists': { inclusion_lists: [] },
    '/v1/evidence': { evidence: [{ evidence: getVectorData('evidence', 'double vote') }] },
  }));
  await waitForText(page, '#faults', /signature.*is invalid/);
  await waitForText(page, '#faults', 'double_vote');
  await waitForText(page, '#rejection', 'does not verify');
  await waitForText(page, '#node', MARKUP);
  assert.deepEqual(await Promise.all(['#faults tbody tr', '#blocks tr', '#buckets .backup'].map((selector) => page.locator(selector).count())), [2, 1, 2]);
});

test('conflicting certificates raise the alarm', async (context) => {
  const testChain = new TestChain();
  const { header } = testChain.buildBlock(testChain.genesisBlock).certificate;
  const certificates = [1n, 2n].map((timestampMs) => encodeField(Certificate, testChain.certifyHeader({ ...header, timestampMs })));
  const page = await openPage(context, await startMockNode(context, testChain.chain.id, testChain.genesisBytes, certificates));
  await waitForText(page, '#alarm', 'Two final blocks conflict');
  await waitForText(page, '#network-state', 'Stopped');
});
