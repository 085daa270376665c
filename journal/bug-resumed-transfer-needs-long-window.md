# A resumed state transfer made no progress in short windows

**Found by** an independent model tester of the fixes.

**How it showed.** A cut transfer with a later item of over 24 KiB was incomplete after 80 windows of 10 kB.

**Cause.** [An earlier fix](bug-large-frame-never-resumes.md) sends the rest of such a transfer in bulk frames of 16 KiB. Only frames that compressed to over 12 KiB were split into chunks, so the others needed one unbroken window.

**Fix.** Each of these frames is split if it exceeds one chunk of 2 KiB.

**Test.** The case `resumed_transfer_needs_long_window`.

**Cost.** A chunk header for each 2 KiB of these frames. Not measured.
