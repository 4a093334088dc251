import { MemoryStorage, type KeyValueStorage } from '../src/index.ts';
import type { StoredItems } from './messages.ts';

const isWalletKey = (key: string) => key.includes('/wallet/');

/** The worker's storage. A worker has no sessionStorage, so the page saves the demo wallet's values, and a write waits for that. */
export class WalletStorage implements KeyValueStorage {
  private readonly chainItems = new MemoryStorage();
  private walletItems: StoredItems = {};
  private readonly saveItems: (items: StoredItems) => Promise<void>;

  constructor(saveItems: (items: StoredItems) => Promise<void>) {
    this.saveItems = saveItems;
  }

  restoreItems(items: StoredItems): void {
    this.walletItems = items;
  }

  getItem(key: string): string | null {
    return this.walletItems[key] ?? this.chainItems.getItem(key);
  }

  async setItem(key: string, value: string | undefined): Promise<void> {
    if (!isWalletKey(key)) return value === undefined ? this.chainItems.removeItem(key) : this.chainItems.setItem(key, value);
    const items = { ...this.walletItems, [key]: value };
    await this.saveItems(items);
    this.walletItems = items;
  }

  removeItem(key: string): Promise<void> {
    return this.setItem(key, undefined);
  }
}
