import { buildSync } from 'esbuild';
import { BUNDLE_OPTIONS } from './bundle.ts';

buildSync({ ...BUNDLE_OPTIONS, logLevel: 'info' });
