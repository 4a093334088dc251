import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { text } from 'node:stream/consumers';
import type { TestContext } from 'node:test';
import { restoreRealClock } from './virtual-clock.ts';

restoreRealClock();

/** Serves `answerRequest` on loopback until the test ends, and returns its URL. `body` is undefined for a GET. */
export async function startServer(context: TestContext, answerRequest: (path: string, body: string | undefined) => Response | Promise<Response>): Promise<string> {
  const server = createServer((request, output) => {
    void text(request).then(async (body) => {
      const response = await answerRequest(request.url ?? '/', body || undefined);
      output.writeHead(response.status, [...response.headers].filter(([name]) => name !== 'content-length').flat());
      for await (const chunk of (response.body ?? []) as AsyncIterable<Uint8Array>) output.write(chunk);
      output.end();
    }).catch(() => output.destroy());
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Repeats a request to a server of `startServer` at `url`. */
export function forwardRequest(url: string, path: string, body: string | undefined): Promise<Response> {
  return fetch(url + path, body === undefined ? {} : { method: 'POST', body, headers: { 'Content-Type': 'application/json' } });
}
