// The demo wallet, which spends from the publicly derivable accounts of a test network.
import { describeError } from '../src/errors.ts';
import { createSigner, deriveAddress, deriveTestAccountSeed, type Payment } from '../src/index.ts';
import { createBadge, createLookupLink, createUntrustedText, findElement, findInput, formatInteger, handleSubmit, setContent } from './dom.ts';
import type { ChainView } from './messages.ts';
import { callWorker, watchUpdates } from './worker-client.ts';

function readInteger(id: string, name: string): bigint {
  const text = findInput(id).value.trim();
  if (!/^\d{1,20}$/.test(text)) throw new Error(`${name} must be a whole number, got "${text}"`);
  return BigInt(text);
}

function showPayment({ id, state, receipt }: Payment): void {
  const tone = state === 'final' ? 'good' : state === 'failed' || state === 'expired' || state === 'replaced' ? 'bad' : 'warning';
  setContent('payment', createBadge(tone, state), ' ', createLookupLink(id), receipt ? ` in block ${formatInteger(receipt.block.header.number)}` : '');
}

function showError(error: unknown): void {
  setContent('payment', createBadge('bad', 'error'), ' ', createUntrustedText(describeError(error)));
}

/** Shows the selected account and reports whether it exists. */
async function showAccount(): Promise<boolean> {
  const { address, balance, exists } = await callWorker('getTestAccount', readInteger('wallet-index', 'the account index'));
  setContent('wallet-account', createLookupLink(address), ` holds ${formatInteger(balance)}`);
  return exists;
}

async function sendPayment(): Promise<void> {
  const recipientText = findInput('wallet-recipient').value.trim();
  const recipient = recipientText.length > 20 ? recipientText : deriveAddress(createSigner(deriveTestAccountSeed(readInteger('wallet-recipient', 'the recipient index'))).publicKey);
  setContent('payment', createBadge('neutral', 'signing'));
  showPayment(await callWorker('sendTestPayment', readInteger('wallet-index', 'the account index'), recipient, readInteger('wallet-amount', 'the amount'), findInput('wallet-memo').value));
  await showAccount();
}

/** Shows the wallet if the network's accounts are derived ones. It starts with the last account, which load generators use least. */
export async function startWallet({ isTestNetwork, accountCount }: ChainView, isProducer: boolean): Promise<void> {
  if (!isTestNetwork || !isProducer || accountCount === 0n) return;
  const button = findElement('wallet-send') as HTMLButtonElement;
  findInput('wallet-index').value = String(accountCount - 1n);
  findInput('wallet-index').addEventListener('change', () => void showAccount().catch(showError));
  handleSubmit('wallet-form', () => {
    button.disabled = true;
    return sendPayment().catch(showError).finally(() => (button.disabled = false));
  });
  watchUpdates((update) => {
    if (update.kind === 'payment') showPayment(update.payment);
  });
  findElement('wallet').hidden = !(await showAccount().catch((error: unknown) => {
    showError(error);
    return true;
  }));
}
