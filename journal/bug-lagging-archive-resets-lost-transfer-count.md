# A lagging archive made an overtaken state transfer start over in every window

**Found by** an independent model tester of the core.

**How it showed.** Seven windows brought 415 kB, and the tablet showed none of a catch-up of 80 kB.

**Cause.** Each meeting with any archive reset the count of lost transfers, after two of which a tablet asks for steps.

**Fix.** Only a meeting after which the tablet shows all archived entries that it knows of resets it.

**Test.** `lagging_archive_resets_lost_transfer_count`.

**Cost.** Not measured.
