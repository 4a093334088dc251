/** The stable name of a failure. docs/phone-client.md says what to do about each. */
export type ErrorCode =
  | 'invalid_argument'
  | 'invalid_encoding'
  | 'invalid_proof'
  | 'payment_mismatch'
  | 'insufficient_funds'
  | 'idempotency_conflict'
  | 'same_terms'
  | 'too_late'
  | 'paid_late'
  | 'excessive_fee'
  | 'sponsor_refused'
  | 'outdated_payment'
  | 'earlier_payment_missing'
  | 'already_prepared'
  | 'incomplete_history'
  | 'unexplained_balance'
  | 'late_start'
  | 'too_many_payments'
  | 'stale'
  | 'unavailable'
  | 'wrong_chain'
  | 'unknown_epoch'
  | 'conflict'
  | 'deadline_missed'
  | 'invalid_successor'
  | 'invalid_storage';

/** Every error that this package creates. Errors of the storage pass through unchanged. */
export class BucketchainError extends Error {
  readonly code: ErrorCode;

  constructor(code: ErrorCode, message: string) {
    super(message);
    this.name = 'BucketchainError';
    this.code = code;
  }
}

/** Reports whether `error` is a BucketchainError with one of `codes`. */
export function hasErrorCode(error: unknown, ...codes: ErrorCode[]): error is BucketchainError {
  return error instanceof BucketchainError && codes.includes(error.code);
}

/** Returns the message of any thrown value. */
export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Throws a BucketchainError with `code` unless `condition` holds. */
export function requireCondition(condition: unknown, code: ErrorCode, message: string): asserts condition {
  if (!condition) throw new BucketchainError(code, message);
}

/** Returns the result of `operation`. If that throws, it throws a BucketchainError with `code`, `message` and the cause. */
export function convertFailure<T>(code: ErrorCode, message: string, operation: () => T): T {
  try {
    return operation();
  } catch (error) {
    throw new BucketchainError(code, `${message}: ${describeError(error)}`);
  }
}

/** Throws `invalid_proof` unless `condition` holds. */
export function requireValid(condition: unknown, message: string): asserts condition {
  requireCondition(condition, 'invalid_proof', message);
}

/** Returns `values[index]`. An index out of range is a broken internal invariant. */
export function getElement<T>(values: ArrayLike<T>, index: number): T {
  const value = values[index];
  if (value === undefined) throw new RangeError(`index ${index} is outside an array of length ${values.length}`);
  return value;
}
