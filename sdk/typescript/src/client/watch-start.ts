// Where a watch without a position starts, if its first answer comes late.
import { BucketchainError, hasErrorCode } from '../errors.ts';
import type { Address } from '../protocol/address.ts';
import { getCheckpoint, replayAfterGap, type AccountCheckpoint, type Statement } from '../protocol/statement.ts';
import type { LightClient } from './light-client.ts';
import { requestStatement } from './statements.ts';
import type { WatchOptions } from './watch.ts';

/** How long after its call a first watch may still start at the latest block. A block's timestamp precedes its finality by about as much. */
const MAX_START_DELAY_MS = 250;

/** Returns the position of a watch whose call was `getElapsedMs()` ago, and the statement of the transfers since then if there are any. */
export async function requestWatchStart(client: LightClient, address: Address, getElapsedMs: () => number, { signal, onError }: WatchOptions): Promise<{ position: AccountCheckpoint; statement?: Statement }> {
  const latest = getCheckpoint(await client.readLatestAccount(address, signal));
  const delayMs = Math.ceil(getElapsedMs());
  const callTimeMs = Date.now() - delayMs;
  if (delayMs <= MAX_START_DELAY_MS) return { position: latest };
  // Neither a clock that is behind nor the last block before a halt must bring in payments from before the call. A clock that is ahead must not hide later ones.
  const isClockWrong = !client.liveness.agreesWithClock(latest) && (await client.getNetworkState(signal)) === 'live';
  const timestampMs = BigInt(Math.max(isClockWrong ? 0 : callTimeMs, Number(latest.timestampMs) - delayMs));
  if (timestampMs >= latest.timestampMs) return { position: latest };
  const { blockIntervalMs, pipelineDepth } = client.chain.parameters;
  // The factor allows for a chain that catches up.
  const blockCount = BigInt(2 * Math.floor(delayMs / blockIntervalMs) + pipelineDepth + 2);
  const start = { ...latest, number: latest.number > blockCount ? latest.number - blockCount : 0n, timestampMs, balance: 0n, nonce: 0n };
  try {
    const { entries, end } = (await requestStatement(client, start, { signal, minNumber: latest.number, isStartDerived: true }, () => true)).statement;
    const earlier = entries.filter(({ block }) => block.header.timestampMs < timestampMs);
    if (earlier.length === entries.length) return { position: latest };
    const statement = replayAfterGap({ ...start, number: earlier[earlier.length - 1]?.block.header.number ?? start.number }, end, entries.slice(earlier.length));
    return { position: statement.start, statement: { ...statement, isComplete: false, hasGap: false, hasLateStart: true } };
  } catch (error) {
    if (!hasErrorCode(error, 'unexplained_balance')) throw error;
    onError?.(new BucketchainError(error.code, `the watch starts after number ${latest.number}, without the payments of the last ${delayMs} ms: ${error.message}`));
    return { position: latest };
  }
}
