version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - misspell
    - nolintlint
    - revive
    - unconvert
  settings:
    depguard:
      rules:
        public-packages:
          files: ["**/protocol/**", "**/client/**", "!$test"]
          deny:
            - pkg: github.com/sitarapay/bucketchain/internal
              desc: protocol and client are public and import nothing from internal
        product:
          files: ["$all", "!$test", "!**/chaos/**", "!**/bucketchain-chaos/**", "!**/simulation/**"]
          deny:
            - pkg: github.com/sitarapay/bucketchain/internal/chaos
              desc: misbehaving nodes must not be linked into bucketchain
            - pkg: github.com/sitarapay/bucketchain/internal/simulation
              desc: simulated cryptography must not be linked into bucketchain
            - pkg: github.com/sitarapay/bucketchain/experiments
              desc: experiments are outside the product's imports
  exclusions:
    presets: [std-error-handling]
    paths: [node_modules]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
