import { decodeText } from '../bytes.ts';
import { getLatestEpoch, type Chain } from './chain.ts';

/** How wallets show amounts. Without a `name` they are counts of the smallest unit, and `decimals` is 0. */
export interface Unit {
  name: string;
  decimals: number;
}

/** Returns the unit of the latest known configuration. */
export function getUnit(chain: Chain): Unit {
  const unit = (getLatestEpoch(chain).configuration ?? chain.spec.configuration)?.unit;
  return { name: (unit && decodeText(unit.name)) ?? '', decimals: unit?.decimals ?? 0 };
}

/** Returns `amount`, a count of the smallest unit, in `unit`. `formatInteger` writes the digits before the point. */
export function formatInUnit({ name, decimals }: Unit, amount: bigint, formatInteger: (value: bigint) => string = String): string {
  const [magnitude, scale] = [amount < 0n ? -amount : amount, 10n ** BigInt(decimals)];
  const fraction = decimals > 0 ? `.${String(magnitude % scale).padStart(decimals, '0')}` : '';
  return `${amount < 0n ? '-' : ''}${formatInteger(magnitude / scale)}${fraction}${name && ` ${name}`}`;
}

/** Returns `amount`, a count of the smallest unit, in the unit of the chain's configuration, as in `12.50 INR`. Without one it is the count. */
export function formatAmount(chain: Chain, amount: bigint): string {
  return formatInUnit(getUnit(chain), amount);
}
