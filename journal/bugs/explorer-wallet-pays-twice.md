# The explorer's demo wallet paid twice

**Found by** an independent test of the explorer in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| After a reload, an executed payment showed as "error, nothing was signed", and the user paid again | The signed transfer was only in the worker's memory, so the reloaded page had to find it in the history, and any error deleted the key | The page saves the wallet's values in `sessionStorage` before the transfer leaves. An error ends a payment only if the wallet has not stored it |
| Enter, pressed twice on **New payment**, paid the old values again | The button moves the focus to the amount, where Enter submits the form | The button clears the amount, which is required |

IndexedDB in the worker was not used: tabs would share it, which needs Web Locks, and those need HTTPS.

**Cost.** One message to the page and back for each write of the wallet.

**Test.** `the demo wallet keeps its transfer across a reload...` in `sdk/typescript/test/explorer.test.ts`.
