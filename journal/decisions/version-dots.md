# A version names its transaction

> Each stamp of a task has the dot of its transaction, for 13% of a catch-up's bytes.

## Problem

Boards remove what a move or a repair has copied from a void or written-off entry. They recognized such a version by its stamp, which two transactions can share, and
which a write-off does not name. That caused three faults of 0.6.0:

- A concurrent write with the stamp of a void copy was removed on some holders and kept on others, for good.
- To protect such writes, each later move had an exemption for each void copy of its task: 19 kB after 2,000 retries.
- A tablet showed a written-off value that a mate's move had carried, until an archive's report. [Write-offs](write-offs.md#the-limit-of-this-format) proves that no rule on that format could avoid it.

## Options

| Option | Verdict |
|---|---|
| A short hash of the dot | Rejected on paper. It is inexact, and a hash does not compress, whereas a dot takes about one byte. |
| Only the writer, with an interval of stamps in the write-off | Rejected on paper. It would save 5 kB of 155, but no device knows that interval, and the stamps of one writer do not ascend after a wrong clock. |
| No dots. Every version in an unarchived move of a tablet without the notice counts as lost | Rejected on paper. It withholds saved values until an archive's repair, and does not fix the first fault. |
| The dot as the last part of a stamp's order | Rejected on paper. It changes the documented winner of a tie, for every checker and every stored tie. |
| **The dot travels in the stamp, and comparisons ignore it** | Chosen. |

Every copy of a stamp then has its dot without further code, and a derived stamp has none. Three merges take the greater dot of otherwise equal versions, so that holders agree.

**Old bytes stay valid.** A stamp inherits the dot of its base. A counter that equals the base's was never written, so it serves as the escape. No store needs a conversion.

**The codec codes dots in a separate pass.** Its models compare stamps in about 45 places, and one comparison that overlooked a dot would make a frame undecodable. So they still code only
times. A last pass gives each stamp its dot, and is lossless whatever they have predicted.

**Write-offs need no notice.** A board removes a version whose dot is written off, unless its entry names the reissue. I first planned to let the receiver issue a `LostVersions` report.
But a report takes effect only once the affected boards are replaced, and a tablet would have shown the value meanwhile. An archive that reissues an entry now replays the boards with copies of
it. Otherwise only the tablets would remove the version, and nobody would repair the task.

**Exemptions could not all go.** An operation states its author's slice count, which is wrong if that author had applied a void copy. Without an exemption, every later move of the task would need a repair.
One hash of the item's void copies now says that. A copy is named only where it would remove something: a version without a dot, or a minimum version. The search for lost versions
stays for versions without dots, and for the retraction of a mark by a lost departure.

## Cost

`codec_accounts --all` on `fleet generate --tablets 400 --hours 72`, the mean of eight tablets. The dots have their own columns, so "without" is the total less those.

| Bytes | Without dots | With dots | |
|---|--:|--:|--:|
| A 48-hour catch-up of 20,293 entries | 136,608 | 154,642 | +13.2% |
| Its upload | 4,506 | 4,689 | +4.1% |
| The same history as an entry stream | 164,702 | 177,639 | +7.9% |
| A join of all boards | 337,090 | 363,058 | +7.7% |

That is 0.9 s at 20 kB/s. Writers take 12,020 B of the difference and sequence numbers 5,078 B, for 16,085 new stamps. The earlier estimate was 12%.

In the plain encoding, an operation on a task grows by about 10 B, and a slot or a move by about 12 B for each stamp of another transaction. A parsed stamp takes 40 B in place of 24.
Disk, memory and CPU time were not measured.

## What remains

- A transaction of a release before 0.7 has no dots, so the former rules and their limits apply to its versions.
- The mate in the third fault lists the task as pending. Neither tablet has the value that the lost one had overwritten.
