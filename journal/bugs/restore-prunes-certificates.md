# `producer restore` pruned certificates that the node keeps

**Found by** a lead from a reading of the code, which the test below confirmed.

**Symptom.** On a node whose retention was set only by flags or the environment, a restore deleted the certificates older than a day and the votes older than an hour.

**Cause.** The command opened the records with the configuration file's retention, and storing a certificate prunes. `producer export` stores one only after damage. Neither prunes blocks.

**Fix.** Both commands keep every certificate and vote. The node prunes with its own settings once it runs.

**Test.** `TestRestoreAndExportDeleteNoCertificate`.
