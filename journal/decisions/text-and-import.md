# Comparing text, and importing cells without changing them

> One key for names and search, and cells that an import keeps.

## Problem

The review of 0.3.0 found that search and board names used `to_lowercase` in four places, that an import stored `1.10` as `1.1`
and a row "Total" as a supply, and that quotes did not stop a spreadsheet that splits at semicolons from evaluating `hose;=6*7`.
The options below were compared by reasoning unless they have a figure.

## One key for names and search

| option | verdict |
|---|---|
| `unicode-normalization` with `to_lowercase` | Lower case is not case folding: it misses `ß`/`SS` and a final sigma. |
| An ICU collator at primary strength | Handles `ø` and `ł`, but ICU4X has no substring search on collation elements. |
| Transliteration to ASCII | Makes unrelated words of other scripts match. |
| ICU4X: NFKD, case folding, NFKD, filter, NFC | Chosen, as `text::fold_text`. It replaces `unicode-normalization`. |

Case folding alone leaves `ı` and `İ` apart from `i`, so both are mapped. Search drops only marks that are both nonspacing and
diacritic, because dropping every mark would remove the vowels of Indic scripts. Names keep accents: `Pena` and `Peña` can be two boards.
Item ids stay exact in the API. Only the import treats another spelling as the existing item, since it must not create a second supply.

## Numbers

"No cell changes" and "another spelling gives the same result" conflict for `1.10`, which is a price or an outline number.

| option | verdict |
|---|---|
| Always a number, with a warning | `1.1` and `1.10` stay equal. |
| Always text | A sheet formatted with two decimals (`12.50`, `3.00`) loses its numbers, which 0.3.0 documented. |
| Text, unless all fractions have one length and one is `.00` | Chosen. No outline has `3.00`. Both outcomes give a warning. A column of frequencies with `170.000` is still taken for numbers. |

Each cell is classified by formatting its value again and comparing digits, which also catches `-007` and long fractions.

Dates with a four-digit year become `YYYY-MM-DD`, so that an export survives a spreadsheet that saves `1/31/2027`. An ambiguous column
stays as typed with a warning, because an error would break imports that 0.3.0 accepted. Serial numbers such as `46418` cannot be told
from numbers, and stay numbers.

## Formulas inside text

| option | verdict |
|---|---|
| A first line `sep=,` | Other CSV readers take it for the header. |
| An invisible character before the formula | Other programs get a character that nobody can see. |
| An apostrophe before each inner formula | An import would alter typed text such as `press '='`. |
| The same, only in a cell that starts with an apostrophe | Chosen. A property test checks the inverse and each separator. |

## Cost

CPU time and peak memory of `import --dry-run`, one run each on a shared machine:

| file | 0.3.0 | now |
|---|--:|--:|
| 50 MB of commas | 1.16 s, 1,234 MB | 0.23 s, 111 MB |
| The same below a header | 2.78 s, 1,235 MB | 0.02 s, 111 MB |
| Length of the error for a 10 MB count | 10,000,166 B | 307 B |
