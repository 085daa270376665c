# An import stored a rounded id without an error

**Found by** an independent model tester of the clients.

**How it showed.** `1.23457E+17` passed if its column also had `0412`.

**Cause.** Only columns of numbers were checked.

**Fix.** Every column without a declared type is.

**Test.** `import_accepts_rounded_identifier`.

**Cost.** Not measured.
