# The explorer showed amounts without their unit, and money that an account never got

**Found by** an independent test in Chromium, on a chain with the unit INR and 2 decimals.

| How it showed | Cause | Fix |
|---|---|---|
| 12.50 INR read 1,250, and `12` in the wallet paid 0.12 INR | The page had only the genesis's parameters, without a unit | The worker reports the unit before any other message. The form names it, and takes amounts in it |
| The header kept the counts of the genesis | The same | The report also has the counts of the latest block's epoch |
| A sponsor's account had "Received from" rows | Any account but the sender counted as the recipient | Such a row has only the fee |
| The wallet showed no fee, and a failed transfer its full one | Only the table's rows used the paid fee | One function describes it for rows, receipts and the wallet |
| The treasury, deposits and payouts had no names, and the wallet lost a fee by paying the treasury | The views predate them | They are named, and the wallet refuses that recipient |
| A busy account's table lost the focus every second | Each change replaced the whole view | Its parts are replaced one by one, and the table pauses while it is in use |
| An amount wrapped between digits, the wallet kept an old balance, and a host retried an account without end | A fixed column, no poll, and a denial that counted as an outage | Each is corrected |

**Rejected.** Counting whole numbers in the smallest unit, as commands do: no script fills this form, and its label names the unit. An open payment stores its count, so a reload after a change of the unit repeats the same amount.

**Not changed.** Back from a payment shows the account's heading, not the earlier row. The list may have moved meanwhile, and an existing test requires the heading.

**Cost.** A tab with the demo wallet reads its account every 2 s.

**Test.** `on a chain with a unit, every view and the demo wallet use it, and a sponsor receives nothing`.
