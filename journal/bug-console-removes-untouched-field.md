# Edit removed a field that had become a boolean meanwhile

**Found by** an independent model tester of the fixes of the console.

**How it showed.** While Edit was open, another writer changed the edited field and turned a second one into a boolean. The second Save removed that field, which the user had not touched.

**Cause.** The fix of W7 replaced the editor before it compared the text. The new select could not hold the old text, so its empty value counted as input.

**Fix.** `showStoredValue` reads the typed text first.

**Test.** "Edit keeps an untouched field that becomes a boolean meanwhile" in the console's `items.test.js`.

**Cost.** None.
