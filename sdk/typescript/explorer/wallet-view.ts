// The demo wallet, which spends from the publicly derivable accounts of a test network.
import { bytesToHex } from '../src/bytes.ts';
import { describeError } from '../src/errors.ts';
import { createSigner, deriveAddress, deriveTestAccountSeed, type Payment } from '../src/index.ts';
import { createAccountLink, createBadge, createBlockLink, createTransferLink, createUntrustedText, findElement, findInput, formatInteger, handleSubmit, setContent } from './dom.ts';
import { parseInteger } from './input.ts';
import type { ChainView } from './messages.ts';
import { callWorker, retryCall, watchUpdates } from './worker-client.ts';

/** Holds the idempotency key and the form's values while a payment is open, so that a reload resumes it. */
const OPEN_PAYMENT_KEY = 'bucketchain/v1/explorer-payment';
const FIELD_IDS = ['wallet-index', 'wallet-recipient', 'wallet-amount', 'wallet-memo'];

const readInteger = (id: string, name: string) => parseInteger(findInput(id).value, name);
const deriveTestAddress = (id: string, name: string) => deriveAddress(createSigner(deriveTestAccountSeed(readInteger(id, name))).publicKey);
const hasFailed = ({ state }: Payment) => state === 'failed' || state === 'expired' || state === 'replaced';

function showPayment(payment: Payment): void {
  const { id, state, receipt } = payment;
  const tone = state === 'final' ? 'good' : hasFailed(payment) ? 'bad' : 'warning';
  setContent('payment', createBadge(tone, state), ' ', id ? createTransferLink(id) : '', ...(receipt ? [' in block ', createBlockLink(receipt.block.header.number)] : []));
}

/** Send stays disabled after a payment, so that a second click cannot pay again. */
function setFormState(state: 'editing' | 'sending' | 'sent'): void {
  for (const id of FIELD_IDS) findInput(id).readOnly = state === 'sending';
  findInput('wallet-send').disabled = state !== 'editing';
  findElement('wallet-new').hidden = state !== 'sent';
}

async function showAccount(): Promise<void> {
  const indexText = findInput('wallet-index').value;
  try {
    const address = deriveTestAddress('wallet-index', 'the account index');
    const { balance } = await retryCall(() => callWorker('getAccount', address), () => setContent('wallet-account', 'Reading the balance again…'));
    if (findInput('wallet-index').value === indexText) setContent('wallet-account', createAccountLink(address), ` holds ${formatInteger(balance)}`);
  } catch (error) {
    setContent('wallet-account', createUntrustedText(describeError(error)));
  }
}

async function sendPayment(idempotencyKey: string, isNewKey: boolean): Promise<void> {
  setFormState('sending');
  setContent('payment', createBadge('neutral', 'signing'));
  sessionStorage.setItem(OPEN_PAYMENT_KEY, JSON.stringify([idempotencyKey, ...FIELD_IDS.map((id) => findInput(id).value)]));
  try {
    const index = readInteger('wallet-index', 'the account index');
    const recipientText = findInput('wallet-recipient').value;
    const recipient = /^[\d,\s]{1,26}$/.test(recipientText) ? deriveTestAddress('wallet-recipient', 'the recipient index') : recipientText;
    const request = { idempotencyKey, isNewKey, recipient, amount: readInteger('wallet-amount', 'the amount'), memo: findInput('wallet-memo').value };
    let payment: Payment;
    do payment = await retryCall(() => callWorker('sendTestPayment', index, request), (message) => setContent('payment', createBadge('warning', 'retrying'), ' ', createUntrustedText(message)));
    while (payment.state !== 'final' && !hasFailed(payment));
  } catch (error) {
    setContent('payment', createBadge('bad', 'error'), ' ', createUntrustedText(describeError(error)));
  }
  sessionStorage.removeItem(OPEN_PAYMENT_KEY);
  setFormState('sent');
  await showAccount();
}

/** Shows the wallet if the network's accounts are derived ones. It starts with the last account, which load generators use least. */
export async function startWallet({ isTestNetwork, accountCount }: ChainView, isProducer: boolean): Promise<void> {
  if (!isTestNetwork || !isProducer || accountCount === 0n) return;
  findInput('wallet-index').value = String(accountCount - 1n);
  if (!(await retryCall(() => callWorker('getAccount', deriveTestAddress('wallet-index', 'the account index')))).exists) return;
  findInput('wallet-index').addEventListener('change', () => void showAccount());
  findElement('wallet-form').addEventListener('input', () => setFormState('editing'));
  findElement('wallet-new').addEventListener('click', () => {
    setFormState('editing');
    findInput('wallet-amount').focus();
  });
  handleSubmit('wallet-form', () => sendPayment(bytesToHex(crypto.getRandomValues(new Uint8Array(16))), true));
  watchUpdates((update) => {
    if (update.kind === 'payment') showPayment(update.payment);
  });
  const [idempotencyKey, ...values] = JSON.parse(sessionStorage.getItem(OPEN_PAYMENT_KEY) ?? '[]') as string[];
  if (idempotencyKey) {
    FIELD_IDS.forEach((id, index) => (findInput(id).value = values[index] ?? ''));
    void sendPayment(idempotencyKey, false);
  }
  findElement('wallet').hidden = false;
  await showAccount();
}
