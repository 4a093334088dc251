// React Native's URL class does not parse.
import { encodeBase64, encodeText } from '../bytes.ts';
import { convertFailure, requireCondition } from '../errors.ts';

/** The scheme, credentials, host with port and path, and query. An `@` after the host may end a password that lacks escapes. */
const URL_PATTERN = /^\s*(https?:\/\/)(?:([^\s/?#]*)@)?((?:[^\s/?#:@[\]]+|\[[0-9a-f:.]+\])(?::\d+)?(?:\/[^\s?#@]*)?)(?:\?([^\s#@]*))?(?:#[^\s@]*)?\s*$/i;

/** The parts of an endpoint's URL. Only `baseUrl` may appear in a message. */
export interface EndpointUrl {
  baseUrl: string;
  query: string;
  headers: Record<string, string>;
}

/** Parses `text`, or throws `invalid_argument`. `name` identifies the parameter in the error. */
export function parseEndpointUrl(text: string, name: string): EndpointUrl {
  const [, scheme, credentials, location, query = ''] = URL_PATTERN.exec(text) ?? [];
  requireCondition(scheme && location, 'invalid_argument', `${name} is not a URL of the form http[s]://[user:password@]host[:port][/path][?query] with percent-encoded special characters`);
  const userAndPassword = credentials && convertFailure('invalid_argument', `the credentials of ${name} are not percent-encoded`, () => decodeURIComponent(credentials.includes(':') ? credentials : `${credentials}:`));
  return { baseUrl: scheme.toLowerCase() + location.replace(/\/+$/, ''), query, headers: userAndPassword ? { Authorization: `Basic ${encodeBase64(encodeText(userAndPassword))}` } : {} };
}
