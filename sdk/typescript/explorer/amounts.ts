// Amounts in the chain's unit, as the page shows and reads them.
import { MAX_U64 } from '../src/protocol/codec.ts';
import { formatInUnit, type Unit } from '../src/protocol/unit.ts';
import { formatInteger } from './dom.ts';
import { parseInteger } from './input.ts';

/** Captures the digits before the point, those after it, and a unit's name. A comma before one or two digits is a decimal one. */
const AMOUNT_PATTERN = /^(\d+|[1-9]\d{0,2}(?:[,\s]\d{3})+)(?:(?:\.|,(?=\d{1,2}(?!\d)))(\d+))?\s*([a-z]*)$/i;

let unit: Unit = { name: '', decimals: 0 };

/** The worker reports the unit before any value that has an amount. */
export function setUnit(value: Unit): void {
  unit = value;
}

export const formatAmount = (amount: bigint) => formatInUnit(unit, amount, formatInteger);

/** Returns the count of the smallest unit for an amount that a person typed in the unit which the form names. */
export function parseAmount(text: string): bigint {
  const amount = unit.name ? parseUnitAmount(text.trim()) : parseInteger(text, 'the amount');
  if (amount === 0n || amount > MAX_U64) throw new Error(`the amount must be from ${formatAmount(1n)} to ${formatAmount(MAX_U64)}`);
  return amount;
}

function parseUnitAmount(text: string): bigint {
  const { name, decimals } = unit;
  const [, integer, fraction = '', typedName = ''] = AMOUNT_PATTERN.exec(text) ?? [];
  if (integer === undefined || fraction.length > decimals || (typedName && typedName.toLowerCase() !== name.toLowerCase())) throw new Error(`the amount must be a multiple of ${formatAmount(1n)}, got "${text}"`);
  if (decimals > 0 && !fraction && /^\d+,\d{3}$/.test(integer)) throw new Error(`the amount "${text}" may be ${integer.replace(',', '')} or ${integer.replace(',', '.')} ${name}: write it without the comma`);
  return BigInt(integer.replace(/\D/g, '') + fraction.padEnd(decimals, '0'));
}
