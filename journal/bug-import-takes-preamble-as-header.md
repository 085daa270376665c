# An import took the line `Sorted by,Item` for the header

**Found by** an independent model tester of the clients.

**How it showed.** A sheet of two columns gave the tasks `40`, `2` and `Count` without a warning. A wider one was refused with an error about another line.

**Cause.** The first line with an item column and a second name was the header.

**Fix.** A line of a key and `Item` gives way to a later header if the key is that of a setting or ends with a colon, or if the next record is a header with more names or a second role and has rows below it. In any other case a row with the title `Item` looks the same, so the first line stays the header, and a warning or the error names both lines.

**Test.** `import_takes_preamble_as_header`, `a_preamble_is_ignored_with_a_warning` and `an_ambiguous_header_is_named_and_drops_no_row`.

**Cost.** A valid file whose first column is a field can give that warning if a cell in its first 50 lines is `Item`. Time is not measured.
