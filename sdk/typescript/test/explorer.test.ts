import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { after, before, test, type TestContext } from 'node:test';
import { buildSync } from 'esbuild';
import type { Browser, BrowserContext, Page } from 'playwright-core';
import { BUNDLE_OPTIONS } from '../explorer/bundle.ts';
import { VISIBLE_ROW_COUNT } from '../explorer/messages.ts';
import { getElement } from '../src/errors.ts';
import { Block, Certificate, convertAddressToHex, createKeySponsor, encode, MemoryStorage, Wallet } from '../src/index.ts';
import { TREASURY_ADDRESS } from '../src/protocol/hashes.ts';
import { launchBrowser } from './support/browser.ts';
import { Devnet, DEVNET_BALANCE, PACKAGE_DIRECTORY, runCommand } from './support/devnet.ts';
import { buildRefusal, encodeField } from './support/mock-network.ts';
import { forwardRequest, startServer } from './support/server.ts';
import { getTestAddress, getTestSigner, TestChain } from './support/test-chain.ts';
import { getVectorData, vectors } from './support/vectors.ts';
import { refuseAccountReads } from './support/wallets.ts';

const MARKUP = '<img src=x onerror=alert(1)><b>memo</b>';
/** It only ends a payment that would otherwise hang. */
const WAIT = { timeoutMs: 180_000 };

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

/** Opens `url` in `profile`, or in a new one. The test fails on an uncaught error, a policy violation or a request to another origin. */
async function openPage(context: TestContext, url: string, profile?: BrowserContext): Promise<Page> {
  assert.ok(browser);
  const page = await (profile ?? (await browser.newContext())).newPage();
  const problems: string[] = [];
  page.setDefaultTimeout(60_000);
  page.on('pageerror', ({ message }) => problems.push(message));
  page.on('console', (message) => message.text().includes('Content Security Policy') && problems.push(message.text()));
  page.on('request', (request) => request.url().startsWith(new URL(url).origin) || problems.push(request.url()));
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

/** Serves the real page over made-up data. `answers` are by path, and `certificates` are the latest one in turn. */
function startMockNode(context: TestContext, chainId: string, genesis: Uint8Array, certificates: string[], answers: Record<string, object> = {}): Promise<string> {
  const json: Record<string, object | undefined> = { '/v1/status': { chain_id: chainId, name: MARKUP, role: 'checker' }, '/v1/genesis': genesis, ...answers };
  let requestCount = 0;
  return startServer(context, (url, body) => {
    const [path = ''] = url.split('?');
    if (!path.startsWith('/v1/')) return forwardRequest(devnet.producerUrl, url, body);
    if (json[path] instanceof Uint8Array) return new Response(Uint8Array.from(json[path]));
    if (path === '/v1/certificates/latest') return Response.json({ certificate: certificates[requestCount++ % certificates.length] });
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

  await page.click('#payment a');
  await waitForText(page, '#lookup-result', MARKUP);
  const [, number = '', bucket = ''] = /block (\d+), bucket (\d+)/.exec(await page.innerText('#lookup-result')) ?? [];
  await lookUp(page, getTestAddress(0));
  await waitForText(page, '#lookup-result', /1,000,001,234.*onerror/);
  await lookUp(page, number);
  await waitForText(page, '#lookup-title', new RegExp(`^Block ${number}$`));
  await page.locator('#lookup .cell').nth(Number(bucket)).click();
  await waitForText(page, '#lookup-result', /1 transfers.*onerror/);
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
  const { id = '', deadline } = await wallet.send({ idempotencyKey: 'listed', recipient: getTestAddress(2), amount: 7n });
  await waitForText(page, '#lists tr', new RegExp(`${id.slice(0, 8)}.*block ${deadline ?? ''}included`));
  await page.click('#lists a');
  await waitForText(page, '#lookup-result', 'executed');
  await lookUp(page, getTestAddress(50));
  await waitForText(page, '#lookup', /No verified answer(?! yet).*This node is a checker.*no proof of that account/s);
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
  assert.doesNotMatch(await page.innerText('body'), /verified|Pinned/);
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
  assert.deepEqual(await Promise.all(['#faults tr', '#blocks tr', '#buckets .backup'].map((selector) => page.locator(selector).count())), [2, 1, 2]);
});

test('conflicting certificates raise the alarm', async (context) => {
  const testChain = new TestChain();
  const { header } = testChain.buildBlock(testChain.genesisBlock).certificate;
  const certificates = [1n, 2n].map((timestampMs) => encodeField(Certificate, testChain.certifyHeader({ ...header, timestampMs })));
  const page = await openPage(context, await startMockNode(context, testChain.chain.id, testChain.genesisBytes, certificates));
  await waitForText(page, '#alarm', 'Two final blocks conflict');
  await waitForText(page, '#network-state', 'Stopped');
});

test('a halt shows as one, a pending transfer is found, and the demo wallet pays once despite clicks, a failed read and a reload', async (context) => {
  let isReadFailing = false;
  let isSubmissionRefused = true;
  let submission: string | undefined;
  const url = await startServer(context, (path, body) => {
    submission ??= body;
    if (body && isSubmissionRefused) return buildRefusal(429, 'overloaded');
    return isReadFailing && path.includes('/accounts/') ? buildRefusal(500, 'internal') : forwardRequest(devnet.producerUrl, path, body);
  });
  const page = await openPage(context, url);
  await waitForText(page, '#network-state', 'Live');
  await waitForText(page, '#throughput', /\d/);
  await page.fill('#wallet-index', '10');
  await page.dblclick('#wallet-send');
  while (submission === undefined) await page.waitForTimeout(50);
  // A producer refuses new transfers 2 s after its last block, so the transfer is submitted as the halt starts.
  const checkHalt = async () => {
    if (!(await forwardRequest(devnet.producerUrl, '/v1/transactions', submission)).ok) return false;
    isSubmissionRefused = false;
    await page.click('#payment a');
    await waitForText(page, '#lookup-title', 'Pending transfer');
    await waitForText(page, '#network-state', 'Finality halted');
    await waitForText(page, '#throughput', '–');
    await page.reload();
    await waitForText(page, '#payment', /pending|queued/);
    assert.deepEqual([await page.isDisabled('#wallet-send'), (await page.innerText('#network-state')) === 'Live'], [true, false]);
    return true;
  };
  while (!(await devnet.pauseNodes(devnet.checkers, checkHalt))) await page.waitForTimeout(1000);
  await waitForText(page, '#payment', /final.*in block/);
  await waitForText(page, '#wallet-account', '999,999,900');

  await page.click('#wallet-new');
  await page.fill('#wallet-amount', '100');
  await page.click('#wallet-send');
  await waitForText(page, '#payment a', /./);
  isReadFailing = true;
  await waitForText(page, '#payment', /final.*in block/);
  await page.dispatchEvent('#wallet-index', 'change');
  await waitForText(page, '#wallet-account', 'Reading the balance again');
  assert.deepEqual([await page.isDisabled('#wallet-send'), await page.innerText('#payment .badge')], [true, 'final']);
  isReadFailing = false;
  await waitForText(page, '#wallet-account', '999,999,800');
});

test('the demo wallet keeps its transfer across a reload without a history, and a repeated Enter pays nothing', async (context) => {
  let isAnswerLost = true;
  const url = await startServer(context, async (path, body) => {
    if (/accounts.*transactions/.test(path)) return buildRefusal(429, 'overloaded');
    const answer = await forwardRequest(devnet.producerUrl, path, body);
    return isAnswerLost && path.startsWith('/v1/transactions') ? buildRefusal(429, 'overloaded') : answer;
  });
  const [page, client] = [await openPage(context, url), await devnet.openClient()];
  await page.fill('#wallet-index', '11');
  await page.click('#wallet-send');
  while ((await client.getAccount(getTestAddress(11))).nonce === 0n) await page.waitForTimeout(100);
  await page.reload();
  isAnswerLost = false;
  await waitForText(page, '#payment', /final.*in block|error/);
  assert.equal(await page.innerText('#payment .badge'), 'final');
  await page.focus('#wallet-new');
  for (let index = 0; index < 2; index++) await page.keyboard.press('Enter');
  assert.deepEqual([await page.isDisabled('#wallet-send'), await page.innerText('#payment .badge')], [false, 'final']);
  await waitForText(page, '#wallet-account', /999,999,900 as of block \d/);
});

test('Back to the page shows the last payment with its outcome, and Send stays disabled', async (context) => {
  const page = await openPage(context, devnet.producerUrl);
  await page.fill('#wallet-index', '17');
  await page.fill('#wallet-amount', '42');
  await page.click('#wallet-send');
  await page.waitForSelector('#wallet-new');
  const outcome = await page.innerText('#payment');
  assert.match(outcome, /^final.*in block/);
  await page.goto(`${devnet.producerUrl}/healthz`);
  await page.goBack();
  await page.waitForSelector('#wallet');
  assert.deepEqual([await page.innerText('#payment'), await page.inputValue('#wallet-index'), await page.inputValue('#wallet-amount'), await page.isDisabled('#wallet-send')], [outcome, '17', '42', true]);
});

test('an open payment is not signed on another chain at the same URL', async (context) => {
  const otherDevnet = new Devnet();
  context.after(() => otherDevnet.stop());
  await otherDevnet.start();
  assert.notEqual(otherDevnet.genesisHash, devnet.genesisHash);
  let upstream = devnet;
  const submittedTo = new Set<Devnet>();
  const url = await startServer(context, (path, body) => {
    if (!body || !path.startsWith('/v1/transactions')) return forwardRequest(upstream.producerUrl, path, body);
    submittedTo.add(upstream);
    return buildRefusal(429, 'overloaded');
  });
  const page = await openPage(context, url);
  await page.fill('#wallet-index', '18');
  await page.click('#wallet-send');
  while (submittedTo.size === 0) await page.waitForTimeout(50);
  await page.goto(`${url}/healthz`);
  upstream = otherDevnet;
  await page.goto(url);
  await waitForText(page, '#wallet-account', /holds/);
  assert.deepEqual([await page.innerText('#payment .badge'), await page.isDisabled('#wallet-send'), submittedTo.has(otherDevnet)], ['other chain', true, false]);
});

test('a replaced payment names the transfer that used its nonce, and an index above 2^64 is an error', async (context) => {
  const page = await openPage(context, await startServer(context, (path, body) => (body ? buildRefusal(409, 'nonce_used') : forwardRequest(devnet.producerUrl, path, body))));
  await page.fill('#wallet-index', '9'.repeat(20));
  await page.press('#wallet-index', 'Enter');
  await waitForText(page, '#payment', 'the account index must be at most');
  await page.fill('#wallet-index', '12');
  await page.press('#wallet-index', 'Enter');
  await waitForText(page, '#payment', 'pending');
  const { id = '' } = await new Wallet(await devnet.openClient(), getTestSigner(12)).send({ idempotencyKey: 'other tab', recipient: getTestAddress(13), amount: 1n });
  await waitForText(page, '#payment', new RegExp(`replaced Not paid: another payment used this nonce, ${id.slice(0, 8)}.* in block`));
});

test('a checker says that it does not store a transfer, also to a search', async (context) => {
  const page = await openPage(context, getElement(devnet.checkers, 0).api_url);
  await lookUp(page, '1'.repeat(64));
  await waitForText(page, '#lookup', /Not stored here.*This node is a checker/s);
});

test('a gateway is named, a failed request is no empty list, and old blocks are not live', async (context) => {
  const testChain = new TestChain();
  testChain.getTimeMs = () => Date.now() - 16 * 60_000;
  let block = testChain.genesisBlock;
  const status = { chain_id: testChain.chain.id, name: 'gateway-0', role: 'gateway' };
  const nodeUrl = await startMockNode(context, testChain.chain.id, testChain.genesisBytes, [], { '/v1/status': status, '/v1/inclusion-lists': { inclusion_lists: [] } });
  const page = await openPage(context, await startServer(context, (path, body) =>
    (path.endsWith('/latest') ? Response.json({ certificate: encodeField(Certificate, (block = testChain.buildBlock(block)).certificate) }) : forwardRequest(nodeUrl, path, body))));
  await waitForText(page, '#node', 'Gateway gateway-0');
  await waitForText(page, '#lists-note', 'Not stored here');
  await waitForText(page, '#faults-note', 'the request failed');
  await waitForText(page, '#network-state', 'Old blocks');
});

test('a sign-in page raises no banner, and a forged receipt or account does', async (context) => {
  const { id = '' } = await new Wallet(await devnet.openClient(), getTestSigner(14)).send({ idempotencyKey: 'forged', recipient: getTestAddress(15), amount: 1n });
  let isSignInShown = false;
  const url = await startServer(context, async (path, body) => {
    if (isSignInShown) return new Response('<!doctype html>', { headers: { 'Content-Type': 'text/html' } });
    const answer = await forwardRequest(devnet.producerUrl, path, body);
    if (!path.includes(id) && !path.includes(convertAddressToHex(getTestAddress(15)))) return answer;
    return new Response((await answer.text()).replace(/("(?:proof|receipt)":".{60})(.)/, (_, head: string, digit) => head + (digit === 'A' ? 'B' : 'A')));
  });
  for (const query of [id, getTestAddress(15)]) {
    const page = await openPage(context, url);
    for (const state of ['Live', 'Node unreachable', 'Live']) {
      isSignInShown = state !== 'Live';
      await waitForText(page, '#network-state', state);
    }
    assert.ok(await page.isHidden('#rejection'));
    await lookUp(page, query);
    await waitForText(page, '#rejection', 'does not verify');
  }
});

// Before version 3, a receipt does not prove the fee of a failed transfer.
for (const [version, flags, failedFee] of [[2, ['--version-2'], 'fee up to −5'], [3, [], 'fee −5']] as const) {
  test(`version ${version}: the rows of an account show its fees, and a failed transfer is not received`, async (context) => {
    const network = new Devnet();
    context.after(() => network.stop());
    await network.start(...flags);
    const wallet = new Wallet(await network.openClient({ fetch: refuseAccountReads(fetch) }), getTestSigner(16), { isKeyUnused: true });
    for (const amount of [100n, DEVNET_BALANCE]) await wallet.send({ idempotencyKey: String(amount), recipient: getTestAddress(17), amount, fee: 5n });
    const page = await openPage(context, `${network.producerUrl}/#/account/${wallet.address}`);
    await waitForText(page, '#lookup-result', new RegExp(`Not sent to.*${failedFee}failed.*Sent to.*−100fee −5executed`));
    await lookUp(page, getTestAddress(17));
    await waitForText(page, '#lookup-result', /Not received from.*Received from.*\+100executed/);
  });
}

test('a missing worker, a future block, a bad cursor and an edited pin name their causes', async (context) => {
  const url = await startServer(context, (path, body) => (path === '/worker.js' ? buildRefusal(502, 'internal') : forwardRequest(devnet.producerUrl, path, body)));
  await waitForText(await openPage(context, url), '#alarm', 'worker.js did not load');
  const page = await openPage(context, `${devnet.producerUrl}/#/block/99999999`);
  await waitForText(page, '#lookup-result', 'is not final yet');
  await page.goto(`${devnet.producerUrl}/#/account/${getTestAddress(0)}/bad`);
  await waitForText(page, '#lookup-result', 'refuses this page of payments');
  await page.press('#genesis', 'Enter');
  await waitForText(page, '#pin-state', /^Pinned/);
  await page.fill('#genesis', vectors.chain_id);
  await waitForText(page, '#pin-state', 'Edited');
});

test('a support agent follows URLs and Back, and reads direction, time and failure at 390 px', async (context) => {
  const wallet = new Wallet(await devnet.openClient({ fetch: refuseAccountReads(fetch) }), getTestSigner(20), { isKeyUnused: true });
  const [, failed] = await Promise.all(['first', 'second'].map((idempotencyKey) => wallet.send({ idempotencyKey, recipient: getTestAddress(21), amount: DEVNET_BALANCE - 1n, memo: 'm'.repeat(200) })));
  const page = await openPage(context, `${devnet.producerUrl}/#/transfer/${failed?.id ?? ''}`);
  await page.setViewportSize({ width: 390, height: 800 });
  await waitForText(page, '#lookup-result', new RegExp(`failed Insufficient funds.*Memom{200}Reference${failed?.reference ?? ''}`));
  await lookUp(page, ` 0x${convertAddressToHex(wallet.address).toUpperCase().replace(/.{8}/g, '$& ')}`);
  await waitForText(page, '#lookup-result tr', /\d\d:\d\d:\d\d\sUTCSent to.*−999,999,999executed/);
  assert.deepEqual([page.url(), await page.evaluate('document.documentElement.scrollWidth')], [`${devnet.producerUrl}/#/account/${wallet.address}`, 390]);
  await page.click(`#lookup-result a[href$="${getTestAddress(21)}"]`);
  await waitForText(page, '#lookup-result tr', /Received from.*\+999,999,999executed/);
  await page.goBack();
  await page.goBack();
  await waitForText(page, '#lookup-title', /^Transfer$/);
});

test('an open account follows its payments, and Back from a payment shows its heading', async (context) => {
  const wallet = new Wallet(await devnet.openClient(), getTestSigner(22), { isKeyUnused: true });
  const page = await openPage(context, `${devnet.producerUrl}/#/account/${getTestAddress(23)}`);
  await page.setViewportSize({ width: 390, height: 800 });
  await waitForText(page, '#lookup-result', '1,000,000,000');
  const payments = await Promise.all(Array.from({ length: 20 }, (_, index) => wallet.send({ idempotencyKey: String(index), recipient: getTestAddress(23), amount: 1n }, WAIT)));
  assert.deepEqual(new Set(payments.map(({ state }) => state)), new Set(['final']));
  await waitForText(page, '#lookup-result', '1,000,000,020');
  await page.locator('#lookup-result a[href^="#/transfer"]').last().click();
  await waitForText(page, '#lookup-title', /^Transfer$/);
  await page.goBack();
  await waitForText(page, '#lookup-result', '1,000,000,020');
  const top = (await page.locator('#lookup-title').boundingBox())?.y ?? -1;
  assert.ok(top >= 0 && top < 800, `the heading is at y = ${top}`);
});

test('a payment whose block is pruned unlocks the wallet, and errors name no function', async (context) => {
  const url = await startServer(context, async (path, body) => {
    if (!path.includes('/transactions')) return forwardRequest(devnet.producerUrl, path, body);
    if (path.includes('/accounts/')) return Response.json({ transactions: [], certificates: [], truncated: true });
    if (!body) return buildRefusal(404, 'not_found');
    await forwardRequest(devnet.producerUrl, path, body);
    return buildRefusal(410, 'pruned');
  });
  const page = await openPage(context, url);
  await page.fill('#wallet-index', '24');
  await page.fill('#wallet-recipient', convertAddressToHex(getTestAddress(25)));
  await page.click('#wallet-send');
  await waitForText(page, '#payment', /no checksum: enter the address that starts with bkt1$/);
  await page.fill('#wallet-recipient', '25');
  await page.click('#wallet-send');
  await page.waitForSelector('#wallet-new');
  assert.match(await page.innerText('#payment'), /^unresolved May have been paid/);
});

test('a page that opened in an earlier epoch shows a later list, and a failed transfer with its paid fee', async (context) => {
  const epochDevnet = new Devnet();
  context.after(() => epochDevnet.stop());
  await epochDevnet.start('--epoch-duration=4s', '--block-interval=200ms');
  const page = await openPage(context, epochDevnet.producerUrl);
  await waitForText(page, '#network-state', 'Live');
  const readEpoch = async () => ((await (await fetch(`${epochDevnet.producerUrl}/v1/status`)).json()) as { epoch: number }).epoch;
  for (const firstEpoch = await readEpoch(); (await readEpoch()) === firstEpoch; ) await page.waitForTimeout(200);
  // The second client finds the epochs that the first has verified.
  const storage = new MemoryStorage();
  const listed = new Wallet(await epochDevnet.openClient({ storage, producerUrls: [] }), getTestSigner(1), { isKeyUnused: true, censorshipTimeoutMs: 0 });
  const { id = '' } = await listed.send({ idempotencyKey: 'listed', recipient: getTestAddress(2), amount: 7n }, WAIT);
  await waitForText(page, '#lists tr', id.slice(0, 8));
  const wallet = new Wallet(await epochDevnet.openClient({ storage, fetch: refuseAccountReads(fetch) }), getTestSigner(3), { isKeyUnused: true });
  await wallet.send({ idempotencyKey: 'failed', recipient: getTestAddress(2), amount: DEVNET_BALANCE, fee: 5n }, WAIT);
  await lookUp(page, wallet.address);
  await waitForText(page, '#lookup-result', /Not sent to.*fee −5failed/);
  assert.ok(await page.isHidden('#rejection'));
});

test('new blocks neither move the page nor take the focus', async (context) => {
  const page = await openPage(context, devnet.producerUrl);
  await page.setViewportSize({ width: 390, height: 800 });
  await waitForText(page, '#wallet-account', 'holds');
  // The parts above the wallet load independently.
  await page.locator('#blocks tr').nth(VISIBLE_ROW_COUNT - 1).waitFor();
  await page.locator('#buckets .cell').first().waitFor();
  await page.locator('#lists-note, #faults-note', { hasText: 'Loading' }).first().waitFor({ state: 'detached' });
  const link = page.locator('#blocks a').last();
  await link.focus();
  const readLayout = () => page.evaluate("[document.activeElement.href, scrollY, document.getElementById('wallet').offsetTop]");
  const layout = await readLayout();
  const readNumber = async () => BigInt((await page.innerText('#final-number')).replaceAll(',', ''));
  for (const lastNumber = (await readNumber()) + 13n; (await readNumber()) < lastNumber; ) await page.waitForTimeout(200);
  assert.deepEqual(await readLayout(), layout);
});

test('seven tabs load, and a request that fails is repeated', async (context) => {
  const failedPaths = new Set<string>();
  const url = await startServer(context, (path, body) => (path.startsWith('/v1/') && failedPaths.size < failedPaths.add(path).size ? buildRefusal(503, 'not_ready') : forwardRequest(devnet.producerUrl, path, body)));
  const profile = await browser?.newContext();
  for (let index = 0; index < 7; index++) {
    const page = await openPage(context, `${url}/#/account/${getTestAddress(30)}`, profile);
    await waitForText(page, '#lookup-result', '1,000,000,000');
    await waitForText(page, '#network-state', 'Live');
  }
});

test('a bucket of over 1,000 transfers is paged', async (context) => {
  const testChain = new TestChain({ bucketCount: 1 });
  const fields = { senderKey: getTestSigner(0).publicKey, recipient: getTestAddress(0), amount: 1n, fee: 0n, expiry: 9n, signature: new Uint8Array(64) };
  const { certificate, buckets } = testChain.buildBlock(testChain.genesisBlock, Array.from({ length: 1001 }, (_, index) => ({ ...fields, nonce: BigInt(index), memo: Buffer.from(`row ${index}`) })));
  const body = encode(Block, { header: certificate.header, descriptors: buckets.map(({ descriptor }) => descriptor), transactions: buckets.flatMap(({ transactions }) => transactions) });
  const answer = { certificate: encodeField(Certificate, certificate) };
  const page = await openPage(context, `${await startMockNode(context, testChain.chain.id, testChain.genesisBytes, [answer.certificate], { '/v1/status': { chain_id: testChain.chain.id, role: 'producer' }, '/v1/certificates/1': answer, '/v1/blocks/1': body })}/#/bucket/1/0/10`);
  await page.getByText('Next page').first().click();
  await waitForText(page, '#lookup-result', /Page 11 of 11.*row 1000/);
  assert.equal(await page.locator('#lookup-result tbody tr').count(), 1);
});

test('two tabs of an app on localStorage and the WebAssembly library pay each order once', async (context) => {
  const orderCount = 30;
  const contents = `
    import * as sdk from './src/index.ts';
    import { loadWasmBlsLibrary } from './src/bls/wasm.ts';
    import { runWithLock } from './src/client/locks.ts';
    globalThis.payOrders = async (step) => {
      sdk.setBlsLibrary(await loadWasmBlsLibrary());
      const client = await sdk.LightClient.open({ genesisHash: '${devnet.genesisHash}', producerUrls: [location.origin], storage: localStorage });
      const wallet = new sdk.Wallet(client, sdk.createSigner(sdk.deriveTestAccountSeed(40)));
      for (let index = 0; index < 200; index++) await runWithLock('count', async () => (localStorage.count = Number(localStorage.count ?? 0) + 1));
      const keys = Array.from({ length: ${orderCount} }, (_, index) => String((index * step) % ${orderCount}));
      return Promise.all(keys.map(async (idempotencyKey) => (await wallet.send({ idempotencyKey, recipient: '${getTestAddress(41)}', amount: 1n }, { timeoutMs: 180_000 })).state));
    };`;
  const script = buildSync({ stdin: { contents, resolveDir: PACKAGE_DIRECTORY }, bundle: true, write: false }).outputFiles[0]?.text;
  const url = await startServer(context, (path, body) => (path.startsWith('/v1/') ? forwardRequest(devnet.producerUrl, path, body) : new Response('<!doctype html>', { headers: { 'Content-Type': 'text/html' } })));
  const profile = await browser?.newContext();
  const pages = [await openPage(context, url, profile), await openPage(context, url, profile)];
  for (const page of pages) await page.addScriptTag({ content: script });
  const states = await Promise.all(pages.map((page, index) => page.evaluate<string[]>(`payOrders(${6 * index + 1})`)));
  const { balance } = await (await devnet.openClient()).getAccount(getTestAddress(41));
  assert.deepEqual([new Set(states.flat()), balance - DEVNET_BALANCE, await pages[0]?.evaluate('localStorage.count')], [new Set(['final']), BigInt(orderCount), '400']);
});

test('a checker names a paused host, and a producer shows where the time of a transfer went', async (context) => {
  // Without checkers, only an answer of this producer can end the payment.
  const { id = '' } = await new Wallet(await devnet.openClient({ producerUrls: [devnet.producerUrl], checkerUrls: [] }), getTestSigner(30)).send({ idempotencyKey: 'traced', recipient: getTestAddress(31), amount: 1n }, WAIT);
  await waitForText(await openPage(context, `${devnet.producerUrl}/#/transfer/${id}`), '.claims', /request.*seal.*answer: executed/);
  const page = await openPage(context, getElement(devnet.checkers, 0).api_url);
  await page.click('a[href="#/participation"]');
  await devnet.pauseNodes(devnet.checkers.slice(3), () => waitForText(page, '.claims tbody tr:first-child', 'host-3 unresponsive*'));
});

test('on a chain with a unit, every view and the demo wallet use it, and a sponsor receives nothing', async (context) => {
  const network = new Devnet();
  context.after(() => network.stop());
  await network.start('--unit=INR', '--unit-decimals=2', '--min-fee=500', '--epoch-duration=4s', '--block-interval=200ms');
  const page = await openPage(context, network.producerUrl);
  await page.setViewportSize({ width: 320, height: 800 });
  await waitForText(page, '#wallet', /holds 10,000,000\.00 INR.*Amount in INR.*The fee is 5\.00 INR/s);
  for (const [recipient, amount, expected] of [
    ['0', '12.50', /final.*: 12\.50 INR, fee 5\.00 INR/], ['0', '12', /final.*: 12\.00 INR/], ['0', '10,000.00 INR', /final.*: 10,000\.00 INR/], ['0', '1,250', 'may be 1250 or 1.250 INR'],
    ['0', '0.125', 'multiple of 0.01 INR'], ['0', '0', 'must be from 0.01 INR'], [TREASURY_ADDRESS, '1', 'is the treasury'],
  ] as const) {
    await page.fill('#wallet-recipient', recipient);
    await page.fill('#wallet-amount', amount);
    await page.click('#wallet-send');
    await waitForText(page, '#payment', expected);
    await page.waitForSelector('#wallet-new');
  }
  await lookUp(page, getTestAddress(0));
  await waitForText(page, '#lookup-result', /10,010,024\.50 INR.*\+10,000\.00 INR/);
  assert.equal(await page.evaluate("document.querySelector('#lookup-result strong').getClientRects().length"), 1);
  const link = page.locator('#lookup-result a[href^="#/transfer"]').first();
  await link.focus();
  const [client, focusedUrl] = [await network.openClient(), await page.evaluate('document.activeElement.href')];
  const sponsored = new Wallet(client, getTestSigner(1), { sponsor: createKeySponsor(client, getTestSigner(2)) });
  for (const index of [0, 99]) await sponsored.send({ idempotencyKey: String(index), recipient: getTestAddress(index), amount: 50_000n });
  await waitForText(page, '#lookup-result', '10,010,524.50 INR');
  await waitForText(page, '#wallet-account', '9,990,460.50 INR');
  assert.equal(await page.evaluate('document.activeElement.href'), focusedUrl);
  await page.keyboard.press('Enter');
  await waitForText(page, '#lookup-result', '10,000.00 INR, fee 5.00 INR');
  assert.equal(await page.evaluate('document.documentElement.scrollWidth'), 320);
  await lookUp(page, getTestAddress(2));
  await waitForText(page, '#lookup-result', /Sponsored for.*fee −5\.00 INR/);
  assert.doesNotMatch(await page.innerText('#lookup-result'), /Received|500\.00/);
  await lookUp(page, TREASURY_ADDRESS);
  await waitForText(page, '#lookup-result', 'The treasury');

  // The account keeps 2.00 INR, which is less than the fee of its next transfer.
  const wallet = new Wallet(await network.openClient({ fetch: refuseAccountReads(fetch) }), getTestSigner(3), { isKeyUnused: true, isOnlyDevice: true });
  await wallet.send({ idempotencyKey: 'first', recipient: getTestAddress(4), amount: DEVNET_BALANCE - 700n });
  await lookUp(page, (await wallet.send({ idempotencyKey: 'second', recipient: getTestAddress(4), amount: 100n })).id ?? '');
  await waitForText(page, '#lookup-result', /failed.*1\.00 INR, fee 2\.00 INR/);

  const runStake = (step: string, ...flags: string[]) => runCommand(network.binary, ['stake', step, '--dir', network.directory, '--proposal', `${network.temporaryDirectory}/proposal.json`, ...flags]);
  const approvalsFlag = `--approvals=${network.temporaryDirectory}/approvals`;
  await runStake('propose', '--buckets=2', '--unit-decimals=0', '--min-fee=600 INR');
  for (const name of ['producer', 'host'].flatMap((role) => [0, 1, 2, 3].map((index) => `${role}-${index}`))) await runStake('approve', approvalsFlag, `--node-dir=${network.directory}/${name}`);
  while (!(await runStake('apply', approvalsFlag)).stdout.includes('Nothing was sent')) await page.waitForTimeout(500);
  await waitForText(page, '#chain', '2 buckets');
  await waitForText(page, '#wallet-fee', '600 INR');
});
