import { decodeText } from '../bytes.ts';
import { getLatestEpoch, type Chain } from './chain.ts';

/** Returns `amount`, a count of the smallest unit, in the unit of the chain's configuration, as in `12.50 INR`. Without one it is the count. */
export function formatAmount(chain: Chain, amount: bigint): string {
  const unit = (getLatestEpoch(chain).configuration ?? chain.spec.configuration)?.unit;
  if (!unit?.name.length) return String(amount);
  const digits = String(amount < 0n ? -amount : amount).padStart(unit.decimals + 1, '0');
  const point = digits.length - unit.decimals;
  return `${amount < 0n ? '-' : ''}${digits.slice(0, point)}${unit.decimals > 0 ? '.' : ''}${digits.slice(point)} ${decodeText(unit.name) ?? ''}`;
}
