// The demo wallet, which spends from the publicly derivable accounts of a test network.
import { bytesToHex, matchHash, type Hex } from '../src/bytes.ts';
import { Backoff, sleep } from '../src/client/timers.ts';
import { describeError } from '../src/errors.ts';
import { createSigner, deriveAddress, deriveTestAccountSeed, parseAddress, type Payment, type PaymentRequest } from '../src/index.ts';
import { TREASURY_ADDRESS } from '../src/protocol/hashes.ts';
import { formatAmount, parseAmount } from './amounts.ts';
import { createAccountLink, createBadge, createBlockLink, createTransferLink, createUntrustedText, findElement, findInput, formatInteger, handleSubmit, setContent } from './dom.ts';
import { parseInteger } from './input.ts';
import type { ChainView, EpochView, StoredItems } from './messages.ts';
import { describePaidFee } from './transfers-view.ts';
import { callWorker, retryCall, watchUpdates } from './worker-client.ts';

/** Holds the tab's `LastPayment`, so that a reload or Back resumes it or shows its outcome. */
const LAST_PAYMENT_KEY = 'bucketchain/v2/explorer-payment';
/** Holds the wallet's storage while that payment is open, so that the resumed payment is the transfer that was signed. */
const ITEMS_KEY = 'bucketchain/v1/explorer-wallet';
const ACCOUNT_POLL_INTERVAL_MS = 2000;
const DEFAULT_AMOUNT = 100n;
const FIELD_IDS = ['wallet-index', 'wallet-recipient', 'wallet-amount', 'wallet-memo'];

/** What the page shows of a payment. */
interface PaymentView {
  state: Payment['state'] | 'error';
  transferId?: Hex | undefined;
  blockNumber?: string | undefined;
  /** The amount and the fee that a receipt proves. */
  cost?: string | undefined;
  error?: string;
}

interface LastPayment {
  chainId: Hex;
  idempotencyKey: string;
  /** The values of `FIELD_IDS`. */
  values: string[];
  /** The count of the smallest unit, which a change of the unit does not affect. */
  amount?: string;
  /** Absent while the payment is open. */
  outcome?: PaymentView;
}

const STATE_NOTES: Partial<Record<PaymentView['state'], string>> = {
  replaced: 'Not paid: another payment used this nonce, ',
  unresolved: 'May have been paid: its nonce is used, and this node no longer keeps that block. Look it up on an archive: ',
};

const readInteger = (id: string, name: string) => parseInteger(findInput(id).value, name);
const deriveTestAddress = (id: string, name: string) => deriveAddress(createSigner(deriveTestAccountSeed(readInteger(id, name))).publicKey);
const hasFailed = ({ state }: Pick<PaymentView, 'state'>) => state === 'failed' || state === 'expired' || state === 'replaced' || state === 'unsent';

function createPaymentView(payment: Payment): PaymentView {
  const { id, state, receipt } = payment;
  // The receipt of a replaced payment is that of the other transfer.
  const cost = receipt && state !== 'replaced' ? `${state === 'final' ? `${formatAmount(receipt.transfer.amount)}, ` : ''}${describePaidFee(receipt)}` : undefined;
  return { state, cost, transferId: receipt?.id ?? (hasFailed(payment) ? undefined : id), blockNumber: receipt?.block.header.number.toString() };
}

function showPayment(payment: PaymentView): void {
  const { state, transferId, blockNumber, cost, error } = payment;
  const tone = state === 'final' ? 'good' : hasFailed(payment) || state === 'error' ? 'bad' : 'warning';
  const note = STATE_NOTES[state] ?? (hasFailed(payment) ? 'Not paid. ' : '');
  setContent('payment', createBadge(tone, state), ` ${note}`, error ? createUntrustedText(error) : '', transferId ? createTransferLink(transferId) : '', ...(blockNumber ? [' in block ', createBlockLink(BigInt(blockNumber))] : []), cost ? `: ${cost}` : '');
}

/** Names the unit that the form takes, and the fee that a payment adds. */
export function showWalletTerms({ unit, minFee }: EpochView): void {
  setContent('wallet-unit', unit.name ? `Amount in ${unit.name}` : 'Amount');
  setContent('wallet-fee', `The fee is ${formatAmount(minFee)}, or more if the chain is congested.`);
}

/** Send stays disabled after a payment, so that a second click cannot pay again. */
function setFormState(state: 'editing' | 'sending' | 'sent'): void {
  for (const id of FIELD_IDS) findInput(id).readOnly = state === 'sending';
  findInput('wallet-send').disabled = state !== 'editing';
  findElement('wallet-new').hidden = state !== 'sent';
}

/** The form's account, as shown. */
let shownAccount: { address: string; balance: bigint } | undefined;

/** Shows an incoming payment. An unchanged balance keeps its link, which may have the focus. */
async function followAccount(): Promise<never> {
  for (;;) {
    await sleep(ACCOUNT_POLL_INTERVAL_MS);
    const shown = shownAccount;
    if (shown && (await callWorker('getAccount', shown.address).then(({ balance }) => balance !== shown.balance, () => false))) await showAccount();
  }
}

async function showAccount(): Promise<void> {
  shownAccount = undefined;
  const indexText = findInput('wallet-index').value;
  try {
    const address = deriveTestAddress('wallet-index', 'the account index');
    const { balance, block } = await retryCall(() => callWorker('getAccount', address), () => setContent('wallet-account', 'Reading the balance again…'));
    if (findInput('wallet-index').value !== indexText) return;
    shownAccount = { address, balance };
    setContent('wallet-account', createAccountLink(address), ` holds ${formatAmount(balance)} as of block ${formatInteger(block.header.number)}`);
  } catch (error) {
    setContent('wallet-account', createUntrustedText(describeError(error)));
  }
}

/** Repeats the request after every error, because the payment may be stored. It throws only if nothing was signed. */
async function waitForOutcome(index: bigint, request: PaymentRequest): Promise<Payment> {
  for (const backoff = new Backoff(); ; await backoff.waitForRetry()) {
    const items = JSON.parse(sessionStorage.getItem(ITEMS_KEY) ?? '{}') as StoredItems;
    const result = await callWorker('sendTestPayment', index, request, items).catch((error: unknown) => setContent('payment', createBadge('warning', 'retrying'), ' ', createUntrustedText(describeError(error))));
    if (typeof result === 'string') throw new Error(result);
    if (result && (result.state === 'final' || result.state === 'unresolved' || hasFailed(result))) return result;
  }
}

function saveItems(items: StoredItems): void {
  let failure: string | undefined;
  try {
    sessionStorage.setItem(ITEMS_KEY, JSON.stringify(items));
  } catch (error) {
    failure = describeError(error);
  }
  void callWorker('confirmItems', failure);
}

async function sendPayment(payment: LastPayment, isNewKey: boolean): Promise<void> {
  setFormState('sending');
  setContent('payment', createBadge('neutral', 'signing'));
  let outcome: PaymentView;
  try {
    const index = readInteger('wallet-index', 'the account index');
    const recipientText = findInput('wallet-recipient').value;
    if (matchHash(recipientText)) throw new Error('the recipient is hexadecimal, which has no checksum: enter the address that starts with bkt1');
    const recipient = /^[\d,\s]{1,26}$/.test(recipientText) ? deriveTestAddress('wallet-recipient', 'the recipient index') : recipientText;
    if (parseAddress(recipient, 'the recipient') === TREASURY_ADDRESS) throw new Error('the recipient is the treasury, which accepts only the deposits of checkers');
    // A payment that an earlier release stored has only its text, which counted the smallest unit.
    const amount = isNewKey ? parseAmount(findInput('wallet-amount').value) : parseInteger(payment.amount ?? findInput('wallet-amount').value, 'the amount');
    sessionStorage.setItem(LAST_PAYMENT_KEY, JSON.stringify({ ...payment, amount: String(amount) }));
    const request = { idempotencyKey: payment.idempotencyKey, isNewKey, recipient, amount, memo: findInput('wallet-memo').value };
    outcome = createPaymentView(await waitForOutcome(index, request));
  } catch (error) {
    outcome = { state: 'error', error: describeError(error) };
  }
  sessionStorage.setItem(LAST_PAYMENT_KEY, JSON.stringify({ ...payment, outcome }));
  sessionStorage.removeItem(ITEMS_KEY);
  showPayment(outcome);
  setFormState('sent');
  await showAccount();
}

/** Resumes the tab's last payment, or shows its outcome. A payment of another chain is never signed on this one. */
function restoreLastPayment(chainId: Hex): void {
  const payment = JSON.parse(sessionStorage.getItem(LAST_PAYMENT_KEY) ?? 'null') as LastPayment | null;
  if (!payment) return;
  FIELD_IDS.forEach((id, index) => (findInput(id).value = payment.values[index] ?? ''));
  if (payment.chainId === chainId && !payment.outcome) return void sendPayment(payment, false);
  if (payment.chainId === chainId && payment.outcome) showPayment(payment.outcome);
  else setContent('payment', createBadge('warning', 'other chain'), ' This payment was made on a chain with another genesis, and is not repeated here.');
  setFormState('sent');
}

/** Shows the wallet if the network's accounts are derived ones. It starts with the last account, which load generators use least. */
export async function startWallet({ id: chainId, isTestNetwork, accountCount }: ChainView, isProducer: boolean): Promise<void> {
  if (!isTestNetwork || !isProducer || accountCount === 0n) return;
  findInput('wallet-index').value = String(accountCount - 1n);
  if (!(await retryCall(() => callWorker('getAccount', deriveTestAddress('wallet-index', 'the account index')))).exists) return;
  findInput('wallet-index').addEventListener('change', () => void showAccount());
  findElement('wallet-form').addEventListener('input', () => setFormState('editing'));
  findElement('wallet-new').addEventListener('click', () => {
    setFormState('editing');
    // The field is required, so a repeated Enter cannot pay the old values again.
    findInput('wallet-amount').value = '';
    findInput('wallet-amount').focus();
  });
  handleSubmit('wallet-form', () => {
    sessionStorage.removeItem(ITEMS_KEY);
    return sendPayment({ chainId, idempotencyKey: bytesToHex(crypto.getRandomValues(new Uint8Array(16))), values: FIELD_IDS.map((id) => findInput(id).value) }, true);
  });
  watchUpdates((update) => {
    if (update.kind === 'payment') showPayment(createPaymentView(update.payment));
    if (update.kind === 'items') saveItems(update.items);
  });
  findInput('wallet-amount').value = formatAmount(DEFAULT_AMOUNT);
  restoreLastPayment(chainId);
  findElement('wallet').hidden = false;
  await showAccount();
  await followAccount();
}
