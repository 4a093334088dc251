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

  async setItem(key: string, value: string): Promise<void> {
    if (isWalletKey(key)) await this.replaceWalletItem(key, value);
    else this.chainItems.setItem(key, value);
  }

  async removeItem(key: string): Promise<void> {
    if (isWalletKey(key)) await this.replaceWalletItem(key, undefined);
    else this.chainItems.removeItem(key);
  }

  private async replaceWalletItem(key: string, value: string | undefined): Promise<void> {
    const items = { ...this.walletItems, [key]: value };
    await this.saveItems(items);
    this.walletItems = items;
  }
}
