# Three new rules of the import matched valid rows

**Found by** an independent model tester of the fixes of imports.

**How it showed.** `SUM,ENG 51` was ignored as a total. The header `Type:,Item` was dropped with its rows if a later line had a cell `Item`. The id `1e++17` was refused.

**Cause.** Any three capitals counted as a currency, any name with a colon as a setting, and an exponent could have a second sign.

**Fix.** Twelve codes are currencies. A name with a colon is a setting only if no item can lie between it and the later header. An exponent has only digits.

**Test.** `import_drops_item_with_call_sign` and `import_drops_rows_below_colon_header`.

**Cost.** A total in another currency is imported, with a warning.
