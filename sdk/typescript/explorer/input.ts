import { MAX_U64 } from '../src/protocol/codec.ts';

/** Returns the decimal integer that a person typed, with optional thousands separators. `name` identifies the field in the error. */
export function parseInteger(text: string, name: string): bigint {
  const digits = text.trim();
  if (!/^(\d{1,20}|[1-9]\d{0,2}([,\s]\d{3}){1,6})$/.test(digits)) throw new Error(`${name} must be a whole number, got "${digits}"`);
  const value = BigInt(digits.replace(/\D/g, ''));
  if (value > MAX_U64) throw new Error(`${name} must be at most ${MAX_U64}, got ${value}`);
  return value;
}
