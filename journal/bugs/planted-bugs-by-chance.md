# Two planted bugs were caught only by chance

- `vote_before_parent_certificate` breaks several promises, and the test read only the first violation that the concurrent seeds printed. It now looks for an expected one among all of them.
- `producers_choose_deposits` escaped its 12 seeds and 30 more. The adversary drew each corruption of an update independently, so another one usually had the update refused first.
  `TestSeedsCollectEveryDeposit` omits deposits and corrupts nothing else, and 4 of its 12 seeds catch the bug. `TestInvalidUpdatesAreRefused` catches it without seeds.
