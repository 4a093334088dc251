/** Reports whether `bitmap` holds `index`. */
export function hasBit(bitmap: Uint8Array, index: number): boolean {
  return (((bitmap[index >> 3] ?? 0) >> (index & 7)) & 1) === 1;
}

export function countBits(bitmap: Uint8Array): number {
  let count = 0;
  for (let index = 0; index < bitmap.length; index++) for (let byte = bitmap[index] ?? 0; byte !== 0; byte &= byte - 1) count++;
  return count;
}

/** Returns the indexes below `memberCount` whose bit equals `isSet`. */
export function listIndexes(bitmap: Uint8Array, memberCount: number, isSet: boolean): number[] {
  const indexes: number[] = [];
  for (let index = 0; index < memberCount; index++) if (hasBit(bitmap, index) === isSet) indexes.push(index);
  return indexes;
}

/** Returns the bitmap of `indexes`, which are below `memberCount`. */
export function createBitmap(indexes: number[], memberCount: number): Uint8Array {
  const bitmap = new Uint8Array(Math.ceil(memberCount / 8));
  for (const index of indexes) bitmap[index >> 3] = (bitmap[index >> 3] ?? 0) | (1 << (index & 7));
  return bitmap;
}
