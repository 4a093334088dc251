// The rule `no-cycle` of eslint-plugin-import ignores `import type`, through which modules depend on each other just as much.
import { basename } from 'node:path';
import typescript from 'typescript';

/** Returns the project's source files that `file` imports or re-exports, each with the node of its specifier. */
function listImports(checker, file) {
  return file.statements.flatMap(({ moduleSpecifier: specifier }) => {
    const target = specifier && checker.getSymbolAtLocation(specifier)?.valueDeclaration;
    return target && typescript.isSourceFile(target) && !target.isDeclarationFile ? [{ specifier, target }] : [];
  });
}

/** Returns the files on a path of imports from `start` to `end`, or undefined if there is none. */
function findPath(checker, start, end, visited) {
  if (start === end) return [end];
  if (visited.has(start)) return undefined;
  visited.add(start);
  for (const { target } of listImports(checker, start)) {
    const path = findPath(checker, target, end, visited);
    if (path) return [start, ...path];
  }
  return undefined;
}

export default {
  meta: { type: 'problem', messages: { cycle: 'Import cycle: {{ path }}.' } },
  create: (context) => ({
    Program(node) {
      const { program, esTreeNodeToTSNodeMap, tsNodeToESTreeNodeMap } = context.sourceCode.parserServices;
      const [checker, file] = [program.getTypeChecker(), esTreeNodeToTSNodeMap.get(node)];
      for (const { specifier, target } of listImports(checker, file)) {
        const path = findPath(checker, target, file, new Set())?.map(({ fileName }) => basename(fileName));
        if (path) context.report({ node: tsNodeToESTreeNodeMap.get(specifier), messageId: 'cycle', data: { path: path.join(' > ') } });
      }
    },
  }),
};
