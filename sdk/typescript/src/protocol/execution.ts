// The state transition of one transfer that has passed the stateless checks.
import type { Hex } from '../bytes.ts';
import { MAX_U64 } from './codec.ts';
import { computeTransferId, deriveAddress, hashTagged, TREASURY_ADDRESS } from './hashes.ts';
import type { Outcome, Result, UnsignedTransfer } from './structures.ts';
import { deriveFeePayer } from './transfer.ts';
import { countsSponsorship, deriveTrieKey, setSponsoredCount, type Account, type Accounts } from './trie.ts';

const EMPTY_ACCOUNT: Account = { balance: 0n, nonce: 0n };
const TREASURY_TRIE_KEY = deriveTrieKey(TREASURY_ADDRESS);

const deriveMarkerKey = (chainId: Hex, deposit: UnsignedTransfer) => hashTagged('trieKey', hashTagged('depositMarker', computeTransferId(chainId, deposit)));

/** Returns the trie keys of the sender and the recipient. */
export function listTrieKeys({ senderKey, recipient }: UnsignedTransfer): [Hex, Hex] {
  return [deriveTrieKey(deriveAddress(senderKey)), deriveTrieKey(recipient)];
}

/** Returns the trie keys that a multiproof of version 3 covers for `transfer`. They may repeat. */
export function listVersion3TrieKeys(chainId: Hex, transfer: UnsignedTransfer): Hex[] {
  return [...listTrieKeys(transfer), TREASURY_TRIE_KEY, transfer.kind === 'deposit' ? deriveMarkerKey(chainId, transfer) : deriveTrieKey(deriveFeePayer(transfer))];
}

const isSkipped = (sender: Account | undefined, transfer: UnsignedTransfer, number: bigint) => sender?.nonce !== transfer.nonce || number > transfer.expiry || sender.nonce === MAX_U64;

/** Adds to an account, modulo 2^64. It creates no account for a change of 0. */
function changeAccount(accounts: Accounts, key: Hex, balanceChange: bigint, nonceChange = 0n): void {
  const { balance, nonce, ...rest } = accounts.get(key) ?? EMPTY_ACCOUNT;
  if (balanceChange !== 0n || nonceChange !== 0n) accounts.set(key, { balance: (balance + balanceChange) & MAX_U64, nonce: (nonce + nonceChange) & MAX_U64, ...rest });
}

/** Charges the fee and, if `isAllowed` and the accounts permit it, moves the amount. Nobody receives the fee. */
function moveFunds(accounts: Accounts, transfer: UnsignedTransfer, isAllowed: boolean): { result: Result; paidFee: bigint } {
  const { amount, fee } = transfer;
  const [senderKey, recipientKey] = listTrieKeys(transfer);
  const payerKey = transfer.kind === 'sponsored' ? deriveTrieKey(deriveFeePayer(transfer)) : senderKey;
  const getBalance = (key: Hex) => accounts.get(key)?.balance ?? 0n;
  const isFunded = payerKey === senderKey ? getBalance(senderKey) >= amount + fee : getBalance(senderKey) >= amount && getBalance(payerKey) >= fee;
  const overflows = recipientKey !== senderKey && getBalance(recipientKey) + amount > MAX_U64;
  const paidFee = getBalance(payerKey) < fee ? getBalance(payerKey) : fee;
  changeAccount(accounts, payerKey, -paidFee);
  if (!isFunded || !isAllowed || overflows) return { result: 'failed', paidFee };
  changeAccount(accounts, senderKey, -amount);
  changeAccount(accounts, recipientKey, amount);
  return { result: 'executed', paidFee };
}

/** Applies a transfer to `accounts`, in the block with `number` of version 1 or 2. */
export function executeTransfer(accounts: Accounts, transfer: UnsignedTransfer, number: bigint): Result {
  const senderKey = deriveTrieKey(deriveAddress(transfer.senderKey));
  if (isSkipped(accounts.get(senderKey), transfer, number)) return 'skipped';
  changeAccount(accounts, senderKey, 0n, 1n);
  return moveFunds(accounts, transfer, true).result;
}

/** Is `executeTransfer` for version 3. */
export function executeVersion3Transfer(accounts: Accounts, transfer: UnsignedTransfer, number: bigint, chainId: Hex, bondAmount: bigint): Outcome {
  if (transfer.kind !== 'payout') {
    const senderKey = deriveTrieKey(deriveAddress(transfer.senderKey));
    if (isSkipped(accounts.get(senderKey), transfer, number)) return { result: 'skipped' };
    changeAccount(accounts, senderKey, 0n, 1n);
  }
  if (transfer.kind === 'sponsored') {
    const sponsorKey = deriveTrieKey(deriveFeePayer(transfer));
    const sponsor = accounts.get(sponsorKey) ?? EMPTY_ACCOUNT;
    if (countsSponsorship(sponsor, transfer.fee)) accounts.set(sponsorKey, setSponsoredCount(sponsor, ((sponsor.sponsoredCount ?? 0n) + 1n) & MAX_U64));
  }
  const paysTreasury = transfer.recipient === TREASURY_ADDRESS;
  const { result, paidFee } = moveFunds(accounts, transfer, transfer.kind === 'deposit' ? paysTreasury && transfer.amount === bondAmount : !paysTreasury);
  changeAccount(accounts, TREASURY_TRIE_KEY, paidFee);
  if (result === 'failed') return { result, paidFee };
  if (transfer.kind === 'deposit') {
    changeAccount(accounts, TREASURY_TRIE_KEY, 0n, 1n);
    const markerKey = deriveMarkerKey(chainId, transfer);
    accounts.set(markerKey, { ...(accounts.get(markerKey) ?? EMPTY_ACCOUNT), nonce: accounts.get(TREASURY_TRIE_KEY)?.nonce ?? 0n });
  }
  return { result };
}
