# Open: a mostly unreadable mirror is never replaced

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** The first 16 KiB of a small mirror were unreadable. After later damage to the state, every start failed. 0.4.0 has it too.

**Cause.** By the code, the copy to a new file reads the old one, which fails unless most pages are readable.

**Fix.** None, and no code was tried. Left to try: write it from the database alone.

**Test.** `unreadable_mirror_is_kept`, an expected failure.

**Cost.** None.
