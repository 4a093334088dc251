// What a node claims about the network's members and a transfer's timing. Nothing here is verified.
import { getField } from '../src/client/endpoint.ts';
import { createBadge, createElement, createNote, createRow, createUntrustedText, formatInteger, type Content } from './dom.ts';

const MAX_ROW_COUNT = 1000;

function readNumber(json: unknown, name: string): number {
  const value = getField(json, name);
  return typeof value === 'number' ? value : NaN;
}

function readList(json: unknown, name: string): unknown[] {
  const value = getField(json, name);
  return Array.isArray(value) ? value : [];
}

function readText(json: unknown, name: string): HTMLElement {
  const value = getField(json, name);
  return createUntrustedText(typeof value === 'string' ? value.slice(0, 64) : '');
}

const formatValue = (value: number, unit = '') => (Number.isNaN(value) ? '–' : formatInteger(value) + unit);

/** Sorts the rows by ascending `rank`. */
function createTable(headings: string[], rows: { rank: number; cells: Content[] }[]): HTMLElement {
  const head = createElement('thead', '', createElement('tr', '', ...headings.map((heading) => createElement('th', '', heading))));
  const body = createElement('tbody', '', ...rows.sort((left, right) => left.rank - right.rank).slice(0, MAX_ROW_COUNT).map(({ cells }) => createRow(...cells)));
  return createElement('table', 'numeric claims', head, body);
}

function createName(member: unknown, flag: string): HTMLElement {
  return createElement('span', '', readText(member, 'name'), ' ', getField(getField(member, 'claim'), flag) === true ? createBadge('bad', `${flag}*`) : '');
}

/** Shows an answer of GET /v1/participation, with the worst members first. */
export function createParticipationTables(json: unknown): Content[] {
  const producers = readList(json, 'producers').map((producer) => {
    const [turnCount = NaN, missedCount = NaN, lateCount = NaN, delayMs = NaN] = ['turn_count', 'missed_turn_count', 'late_turn_count', 'proposal_delay_ms'].map((name) => readNumber(getField(producer, 'claim'), name));
    return { rank: -(missedCount + lateCount) || 0, cells: [createName(producer, 'suspected'), formatValue(turnCount), formatValue(missedCount), formatValue(lateCount), formatValue(delayMs, ' ms')] };
  });
  const hosts = readList(json, 'hosts').map((host) => {
    const claim = getField(host, 'claim');
    const [signedRatio, delayMs] = [readNumber(host, 'signed_ratio'), readNumber(claim, 'vote_delay_ms')];
    const cells = [createName(host, 'unresponsive'), formatValue(100 * signedRatio, '%'), formatValue(100 * readNumber(claim, 'voted_ratio'), '%'), formatValue(delayMs, ' ms')];
    return { rank: (signedRatio || 0) - (delayMs || 0) / 1000 - Number(getField(claim, 'unresponsive') === true), cells };
  });
  return [
    createNote(`About the last 30 s, as this node reports it. * marks a claim without a proof: the median of the reports of ${readList(json, 'reporters').length} producers.`),
    createTable(['Producer', 'Turns*', 'Missed*', 'Late*', 'Delay*'], producers),
    createTable(['Host', 'In certificates', 'Voted*', 'Delay*'], hosts),
  ];
}

/** Shows an answer of GET /v1/transactions/{id}/trace, or nothing if it has no event. */
export function createTraceTable(json: unknown): Content[] {
  const [startMs, stages] = [readNumber(getField(json, 'block'), 'timestamp_ms'), getField(getField(json, 'block'), 'stages_ms') ?? {}];
  const createEvent = (offsetMs: number, ...name: Content[]) => ({ rank: offsetMs, cells: [createElement('span', '', ...name), formatValue(offsetMs, ' ms')] });
  const events = [
    ...readList(json, 'requests').flatMap((request) => [createEvent(readNumber(request, 'received_ms') - startMs, 'request'), createEvent(readNumber(request, 'answered_ms') - startMs, 'answer: ', readText(request, 'answer'))]),
    ...Object.keys(stages).map((stage) => createEvent(readNumber(stages, stage), 'end of stage: ', createUntrustedText(stage.slice(0, 64)))),
  ];
  return events.length === 0 ? [] : [createTable(['The node’s own claim', 'From the start of the block'], events)];
}
