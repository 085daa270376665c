# The console reported success for a file that it had stored only in part

**Found by** an independent model tester of the clients, on real nodes.

**How it showed.** **Read a file** showed a green notice, although the budget had no room for the file's attachment.

**Cause.** The notice ignored the report's two `refused_` counts, and showed only its first warning.

**Fix.** It lists every warning, as the command line does.

**Test.** "reading a file warns of an attachment that has no room", in the console's `bundles.test.js`.

**Cost.** None.
