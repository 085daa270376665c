# W3: a second tab did not know of an unresolved write

**Found by** an independent model tester of the console.

**How it showed.** A draw was repeated in a second tab while the first was still finding out. Of two outcomes, only one was shown.

**Cause.** A tab read the stored writes only when it loaded, and all writes shared one notice.

**Fix.** A tab reads them whenever a form opens or is submitted, and gets an event when another loses a response. Each outcome has its own notice. The next write removes the earlier notices, so no old "Saved" stays while it hangs.

**Test.** `repeated-input.test.js` of the console.

**Cost.** Opening a form can cancel another tab's write that is still on its way. Both tabs then say that it was not saved.
