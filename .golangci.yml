version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - forbidigo
    - misspell
    - nolintlint
    - revive
    - unconvert
  settings:
    depguard:
      rules:
        protocol:
          files: ["**/protocol/**", "!$test"]
          deny:
            - pkg: github.com/sitarapay/bucketchain/internal
              desc: protocol imports nothing from internal
        client:
          list-mode: lax
          files: ["**/client/**", "!$test"]
          allow:
            - github.com/sitarapay/bucketchain/internal/platform/durablefile
            - github.com/sitarapay/bucketchain/internal/platform/timing
          deny:
            - pkg: github.com/sitarapay/bucketchain/internal
              desc: client must not link node code
        product:
          files: ["$all", "!$test", "!**/byzantine/**", "!**/chaos/**", "!**/bucketchain-chaos/**", "!**/simulation/**", "!**/experiments/**"]
          deny:
            - pkg: github.com/sitarapay/bucketchain/internal/testing/byzantine
              desc: misbehaving nodes must not be linked into bucketchain
            - pkg: github.com/sitarapay/bucketchain/internal/testing/chaos
              desc: misbehaving nodes must not be linked into bucketchain
            - pkg: github.com/sitarapay/bucketchain/internal/testing/simulation
              desc: simulated cryptography must not be linked into bucketchain
            - pkg: github.com/sitarapay/bucketchain/experiments
              desc: experiments are outside the product's imports
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^protocol\.Chain\.(Spec|Parameters|Producers|SealKey|RegistryHash|Epochs|CheckerCount|BucketCount|BucketCapacity|PoolQuorum|MinFee|ListAuthorCount|BlockInterval(MS)?|CountBlocks|Max[A-Z]\w*|Get(Version|AuthorCount|OpenSlotCount|HoldSpan|DueDelay|List(Window|SetLimit|LengthLimit|VoteNumber)|LastListVoteNumber))$
          msg: a Chain's embedded Spec describes the genesis, and an epoch may differ; use GetEpoch, GetChildEpoch or GetCurrentEpoch
  exclusions:
    rules:
      - linters: [forbidigo]
        path-except: ^(client|internal/(checker|consensus|gateway|ledger|monitoring|node|p2p|producer|serving))/
      - linters: [forbidigo]
        path: _test\.go$
    presets: [std-error-handling]
    paths: [node_modules]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
