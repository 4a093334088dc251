import js from '@eslint/js';
import { defineConfig } from 'eslint/config';
import typescript from 'typescript-eslint';
import noCycle from './eslint-no-cycle.js';

export default defineConfig(
  { ignores: ['dist'] },
  { files: ['examples/*'], languageOptions: { globals: { console: 'readonly', fetch: 'readonly', process: 'readonly' } } },
  js.configs.recommended,
  {
    files: ['**/*.ts'],
    extends: [typescript.configs.strictTypeChecked],
    languageOptions: { parserOptions: { projectService: true, tsconfigRootDir: import.meta.dirname } },
    rules: {
      '@typescript-eslint/restrict-template-expressions': ['error', { allowNumber: true, allowBoolean: true }],
      '@typescript-eslint/no-confusing-void-expression': ['error', { ignoreArrowShorthand: true }],
      '@typescript-eslint/no-floating-promises': ['error', { allowForKnownSafeCalls: [{ from: 'package', package: 'node:test', name: 'test' }] }],
      'no-restricted-properties': ['error', ...['innerHTML', 'outerHTML', 'insertAdjacentHTML'].map((property) => ({ property, message: 'Untrusted text must stay text.' }))],
    },
  },
  {
    files: ['src/**'],
    plugins: { local: { rules: { 'no-cycle': noCycle } } },
    rules: {
      'local/no-cycle': 'error',
      'no-restricted-globals': ['error', ...['Buffer', 'process', 'TextDecoder', 'TextEncoder', 'URL', 'atob', 'btoa', 'structuredClone', 'window', 'document'].map((name) => ({ name, message: 'React Native, browsers or Node.js lack it.' }))],
    },
  },
);
