// Builds the Go binary and runs a small devnet in a temporary directory.
import { execFile, spawn, type ChildProcess } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { setTimeout } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { getElement } from '../../src/errors.ts';
import { LightClient, MemoryStorage, type ClientOptions } from '../../src/index.ts';
import { restoreRealClock } from './virtual-clock.ts';

restoreRealClock();

export const runCommand = promisify(execFile);
export const PACKAGE_DIRECTORY = fileURLToPath(new URL('../..', import.meta.url));
/** The genesis balance of each devnet account. */
export const DEVNET_BALANCE = 1_000_000_000n;

const SIZE_FLAGS = ['--producers=4', '--hosts=4', '--checkers=200', '--buckets=4', '--accounts=100', '--block-interval=400ms', '--pipeline-depth=2'];

interface DevnetNode {
  role: 'producer' | 'checker';
  pid: number;
  api_url: string;
}

export class Devnet {
  /** Removed by `stop`. */
  readonly temporaryDirectory = mkdtempSync(join(tmpdir(), 'bucketchain-sdk-'));
  readonly directory = join(this.temporaryDirectory, 'devnet');
  genesisHash = '';
  producers: DevnetNode[] = [];
  checkers: DevnetNode[] = [];
  readonly binary = join(this.temporaryDirectory, 'bucketchain');
  private process: ChildProcess | undefined;

  get producerUrl(): string {
    return getElement(this.producers, 0).api_url;
  }

  /** `flags` override the default ones. */
  async start(...flags: string[]): Promise<void> {
    await runCommand('go', ['build', '-o', this.binary, './cmd/bucketchain'], { cwd: join(PACKAGE_DIRECTORY, '../..') });
    await this.restart(...flags);
  }

  /** Stops any running nodes, and starts them on the same data. */
  async restart(...flags: string[]): Promise<void> {
    await this.stopProcess();
    const manifestPath = join(this.directory, 'devnet.json');
    rmSync(manifestPath, { force: true });
    const child = (this.process = spawn(this.binary, ['devnet', '--dir', this.directory, ...SIZE_FLAGS, ...flags], { stdio: ['ignore', 'ignore', 'pipe'] }));
    let log = '';
    child.stderr.on('data', (chunk) => (log += String(chunk)));
    const deadlineMs = Date.now() + 120_000;
    while (!existsSync(manifestPath)) {
      if (child.exitCode !== null || Date.now() > deadlineMs) throw new Error(`the devnet did not start:\n${log}`);
      await setTimeout(50);
    }
    const { nodes } = JSON.parse(readFileSync(manifestPath, 'utf8')) as { nodes: DevnetNode[] };
    this.producers = nodes.filter(({ role }) => role === 'producer');
    this.checkers = nodes.filter(({ role }) => role === 'checker');
    this.genesisHash = ((await (await fetch(`${this.producerUrl}/v1/status`)).json()) as { chain_id: string }).chain_id;
  }

  async stop(): Promise<void> {
    await this.stopProcess();
    rmSync(this.temporaryDirectory, { recursive: true });
  }

  /** Runs `operation` while `nodes` are paused. */
  async pauseNodes<T>(nodes: DevnetNode[], operation: () => Promise<T>): Promise<T> {
    for (const { pid } of nodes) process.kill(pid, 'SIGSTOP');
    try {
      return await operation();
    } finally {
      for (const { pid } of nodes) process.kill(pid, 'SIGCONT');
    }
  }

  openClient(options: Partial<ClientOptions> = {}): Promise<LightClient> {
    const listUrls = (nodes: DevnetNode[]) => nodes.map(({ api_url }) => api_url);
    return LightClient.open({ genesisHash: this.genesisHash, producerUrls: listUrls(this.producers), checkerUrls: listUrls(this.checkers), storage: new MemoryStorage(), ...options });
  }

  private async stopProcess(): Promise<void> {
    if (this.process?.kill('SIGTERM')) await once(this.process, 'exit');
  }
}
