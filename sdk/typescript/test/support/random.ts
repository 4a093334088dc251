/** Returns a Lehmer generator of integers below `bound`. */
export function createRandom(seed: number): (bound: number) => number {
  let state = (seed + 1) * 1_000_003;
  return (bound) => (state = (state * 48_271) % 0x7fffffff) % bound;
}
