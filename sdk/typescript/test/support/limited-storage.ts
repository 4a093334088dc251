import { MemoryStorage } from '../../src/index.ts';

/** Refuses a write as localStorage does, if its values would exceed `quota` characters. */
export class LimitedStorage extends MemoryStorage {
  quota = Infinity;

  get size(): number {
    return [...this.items.values()].reduce((sum, value) => sum + value.length, 0);
  }

  override setItem(key: string, value: string): void {
    if (this.size - (this.getItem(key)?.length ?? 0) + value.length > this.quota) throw new DOMException(`Setting the value of '${key}' exceeded the quota.`, 'QuotaExceededError');
    super.setItem(key, value);
  }
}
