# The console

A form or a notice acted on state that had changed since it was loaded.

## added-field-has-wrong-type

**W7: a field that was added in the console got the wrong type.**

**Found by** an independent model tester of the console.

**How it showed.** The text `00412` became 412. A `priority` of 1 became text on a numeric board, and sorted above 5. An added `title` was dropped.

**Cause.** An existing editor kept its type silently, and the default type was Text.

**Fix.** A chosen type applies, or the form says why not. The default takes the field's type on the board, or else reads the value as the command line does. A number field refuses leading zeros.

**Test.** `items.test.js` of the console.

**Cost.** Not measured.

## console-deletes-changed-item

**W2: the console deleted an item that had gained a field or another count.**

**Found by** an independent model tester of the console.

**How it showed.** Delete succeeded although the supply had been restocked since the form opened.

**Cause.** A precondition covers only the fields that it names, and no counts.

**Fix.** Delete sends the item's `version` tag.

**Test.** `stale-forms.test.js` of the console.

**Cost.** Not measured.

## console-edit-stops-at-left-board

**Edit did not follow a task from a board that was closed or left.**

**Found by** an independent model tester of the clients.

**How it showed.** While a crew edited a task, the dispatcher moved it and closed its old board. The form said "This device no longer stores the board", and the input could not be saved, as with 0.4.0.

**Cause.** The form looked for the task only after `item_not_found` and `precondition_failed`.

**Fix.** It also looks after `board_closed`, `board_not_replicated` and `board_joining`, and follows a task that is on another board. A task of 0.3.0 is still not found without its old board, since only that board's keys identify it.

**Test.** "Edit follows a task whose board has been closed or left" in `stale-forms.test.js` of the console.

**Cost.** One more request after such a refusal.

## console-edits-other-item

**W1: the console edited another item with the same id.**

**Found by** an independent model tester of the console, and its second form by one of the clients.

**How it showed.** After its item was deleted or moved, Edit continued on another board's item with that id. When a sync gave the id to an earlier task, the first Save wrote to that task.

**Cause.** Forms held only an id, and the API had no other name for an item.

**Fix.** Items have tags: an `identity` and a `version`. Edit, Move, Draw, Restock and Delete send one in `if_match`, and `GET /v1/boards/ID/item/location` follows an identity.

**Test.** `stale-forms.test.js` of the console, and `tests/http/item_tags.rs`.

**Cost.** Not measured.

## console-overdraws-without-asking

**W6: the console drew below zero without a confirmation.**

**Found by** an independent model tester of the console, and its second form by one of the clients.

**How it showed.** Move showed "100 now" for a supply at 1. On a board of 299 supplies, Draw kept an old count too.

**Cause.** Only the chosen supply was read again, by a search for its id that returned at most 201 items.

**Fix.** A supply is read by identity, also when it is chosen. An unconfirmed draw carries the supply's `version`; if that fails, the form reads it again, and then asks or repeats the draw.

**Test.** `stale-forms.test.js` of the console.

**Cost.** After five changes of the supply during as many attempts, the user must submit again.

## console-removes-untouched-field

**Edit removed a field that had become a boolean meanwhile.**

**Found by** an independent model tester of the fixes of the console.

**How it showed.** While Edit was open, another writer changed the edited field and turned a second one into a boolean. The second Save removed that field, which the user had not touched.

**Cause.** The fix of W7 replaced the editor before it compared the text. The new select could not hold the old text, so its empty value counted as input.

**Fix.** `showStoredValue` reads the typed text first.

**Test.** "Edit keeps an untouched field that becomes a boolean meanwhile" in the console's `items.test.js`.

**Cost.** None.

## console-saves-draw-after-not-saved

**The console said "Not saved", and then saved that draw.**

**Found by** an independent model tester of the clients, before any release had it.

**How it showed.** A supply changed while a slow node held a draw. The user closed the form and opened another, which said "Not saved". The draw was saved a moment later, so repeating it drew twice.

**Cause.** A draw whose supply has changed is sent again. Each attempt was a write of its own, and a later form or another tab waited only for the first.

**Fix.** All attempts are one write with one `request_id`. A later form waits for the last, and another tab's cancellation also refuses those that follow.

**Test.** `repeated-input.test.js` of the console, in one tab and in two.

**Cost.** None.

## console-stores-number-as-text

**The console stored a number as text in a numeric field with a repeated `n/a`.**

**Found by** an independent model tester of the clients.

**How it showed.** `acres` had 20 different numbers and `n/a` twice. New task saved 2 as text, which sorted above 119. Conversely, one number among distinct texts made a field numeric.

**Cause.** The forms took the type of the field's most frequent value.

**Fix.** A field is numeric if most of its distinct values are numbers. Otherwise it is text if it has over 50 distinct texts, or more than half as many as items. Otherwise the most frequent value decides, as before. The API gives no count per value, so this is an estimate for a mixed field with few distinct values. **Type** overrides it.

**Test.** "a repeated text in a numeric field, or one number in a text field, does not change its type", in `console/test/items.test.js`.

**Cost.** A field with one frequent text and two different numbers counts as numeric, and refuses a text until **Type** is Text.

## console-untrue-details

**The console made several small untrue statements.**

**Found by** an independent model tester of the console, and the wrong author by one of the clients.

**How it showed.** Line breaks were lost in a row. Move blamed the task for a deleted supply, and kept a destination that the search no longer matched. Sorting by id ignored the order. The filter's label rounded a large number. History claimed to lack older changes. A revoked tablet was told to sync again. A grown overdraw "may have been resolved". A connected peer was "last met" minutes ago. Status gave a wrong device for a held-back edit.

**Cause.** Each text or control ignored a state. The device was computed from a writer id without its 24-bit mask.

**Fix.** Each now follows that state. `descending` without `sort` reverses the order of ids.

**Test.** `boards`, `items`, `sync`, `conflicts` and `stale-forms` among the tests of the console.

**Cost.** Not measured.

## copy-has-unseen-count

**W5: the copy of a deleted supply got a count that the form never showed.**

**Found by** an independent model tester of the console.

**How it showed.** Save as a new item restored 40 after 30 had been drawn.

**Cause.** It copied the counts from when the form opened.

**Fix.** The form shows those counts for correction, and saves what it shows.

**Test.** `stale-forms.test.js` of the console.

**Cost.** Not measured.

## double-tap-confirms-overwrite

**A double tap on Save overwrote a value that its user had not seen.**

**Found by** an independent model tester of the fixes, who checked records of requests against the promises.

**How it showed.** A field changed while Edit was open. The first tap of a double tap was refused as stale, and the second, 200 ms later, overwrote the value. Only "Saved" remained.

**Cause.** A form ignored taps only after it opened. It took one at once after a refusal, and after the outcome of an earlier change, where a submission is a confirmation. Rename and Enter had the same defect.

**Fix.** Whenever a form is enabled again, it ignores taps and submissions until they pause for 500 ms or the user types. That is in `Form`, so it applies to every form and to each of its controls.

**Test.** `repeated-input.test.js` of the console: Edit, Rename and "Earlier change", each with taps and with Enter.

**Cost.** A form takes no tap for 500 ms after a message.

## double-tap-submits-form

**W4: a double tap or a further Enter committed a draw of 1.**

**Found by** an independent model tester of the console.

**How it showed.** The second tap hit the submit button of the form that the first had opened. Three presses of Enter drew twice.

**Cause.** A form took input at once, and closing it returned the focus to its button.

**Fix.** A form ignores taps, and Enter without input, for 500 ms. A submitted form does not return the focus.

**Test.** `repeated-input.test.js` of the console.

**Cost.** A form takes its first tap after 500 ms.

## rename-overwrites-unseen-name

**W8: Rename or close overwrote a name that its user had not seen.**

**Found by** an independent model tester of the console.

**How it showed.** A concurrent rename was lost, and the notice called a closed board open.

**Cause.** Board updates had no precondition.

**Fix.** `PATCH /v1/boards/ID` takes `if_name` and `if_closed`. The form shows the change, and saves when submitted again.

**Test.** `stale-forms.test.js` of the console, and `tests/http/item_tags.rs`.

**Cost.** Not measured.

## second-tab-doubles-draw

**W3: a second tab did not know of an unresolved write.**

**Found by** an independent model tester of the console.

**How it showed.** A draw was repeated in a second tab while the first was still finding out. Of two outcomes, only one was shown.

**Cause.** A tab read the stored writes only when it loaded, and all writes shared one notice.

**Fix.** A tab reads them whenever a form opens or is submitted, and gets an event when another loses a response. Each outcome has its own notice. The next write removes the earlier notices, so no old "Saved" stays while it hangs.

**Test.** `repeated-input.test.js` of the console.

**Cost.** Opening a form can cancel another tab's write that is still on its way. Both tabs then say that it was not saved.

## slow-node-changes-field-type

**On a slow node, the console saved a new field with the wrong type.**

**Found by** the model fixer of the clients, while looking for races in the console's tests.

**How it showed.** With the board's field list delayed by 2 s, Edit saved `1.50` as text in a number field, and `7` as a number in a text field.

**Cause.** The form accepted a new field before it had loaded the board's types.

**Fix.** "New field" is disabled until that request has ended. If it fails, the value still decides the type.

**Test.** "an added field has the chosen type, or else that of the board or of its value", in `console/test/items.test.js`.

**Cost.** Not measured.

## sync-notice-keeps-old-age

**U3: the notice of a sync said "under a minute ago" for hours.**

**Found by** an independent model tester of the console.

**How it showed.** It contradicted the line below the board's name.

**Cause.** The age was part of a fixed text.

**Fix.** Each refresh of the status rewrites it.

**Test.** `sync.test.js` of the console.

**Cost.** Not measured.
