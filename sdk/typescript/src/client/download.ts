// Tells a download that advances from one that has stalled, and sizes pages by the time that they take.

/** The time for which each byte counts as progress. It is that of 32 kbit/s, so that four downloads can share a link of 128 kbit/s. */
const MS_PER_BYTE = 0.25;
/** Bounds how long earlier bytes count as progress. A TLS record takes that long at the same rate. */
const MAX_PAUSE_MS = 4000;
/** Twice the time of the largest history page at 128 kbit/s. */
export const SLOW_LINK_EXTENSION_MS = 60_000;

/** Describes the bytes that have arrived for one or more requests. */
export class DownloadMeter {
  size = 0;
  /** The monotonic time at which those bytes cease to count as progress. */
  endMs = 0;
  /** The total time for which they count. */
  durationMs = 0;

  addBytes(size: number): void {
    const nowMs = performance.now();
    const remainingMs = Math.max(this.endMs - nowMs, 0);
    const extendedMs = Math.min(remainingMs + size * MS_PER_BYTE, MAX_PAUSE_MS);
    this.size += size;
    this.endMs = nowMs + extendedMs;
    this.durationMs += extendedMs - remainingMs;
  }
}

/** A page that takes longer shortens the following ones, as does one that fails after the default `requestTimeoutMs`. */
const MAX_PAGE_MS = 10_000;
const MIN_FAILURE_MS = 4500;
/** A page that takes less lengthens them. */
const FAST_PAGE_MS = 2000;

/** Keeps pages short on a slow link. A call that ends loses its last page, and without a body stream no bytes extend a timeout. */
export class PageSizer {
  length: number;
  private readonly minLength: number;
  private readonly maxLength: number;

  constructor(minLength: number, maxLength: number) {
    this.minLength = minLength;
    this.length = this.maxLength = maxLength;
  }

  /** Returns the result of `request`, which gets the length of its page, and does nothing but download it. */
  async requestPage<T>(request: (length: number) => Promise<T>): Promise<T> {
    const [length, startMs] = [this.length, performance.now()];
    let limitMs = MIN_FAILURE_MS;
    try {
      const page = await request(length);
      limitMs = MAX_PAGE_MS;
      if (performance.now() - startMs < FAST_PAGE_MS) this.length = Math.min(2 * length, this.maxLength);
      return page;
    } finally {
      if (performance.now() - startMs > limitMs) this.length = Math.max(Math.min(this.length, length >> 2), this.minLength);
    }
  }
}
